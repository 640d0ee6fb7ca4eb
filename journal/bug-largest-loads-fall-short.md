# A thousand nodes took less than in 0.3.0 (open)

**Found by** a model tester.

**How it showed.** On 0.4.0, 1,000 nodes with one connection each took 1,900 of 3,000 reports a second, where 0.3.0 took
2,990. A long burst and a backlog of 100 million reports have not been run on this version.

With 80 connections a node, 1,000 nodes held 60,000 reports a second for 45 s on both 0.4.0 and 115ba6c, three times each
([figures](../docs/performance.md#a-thousand-nodes-on-one-machine)). Half of the uploads took over 210 ms on both. A lone
HTTP/1.1 connection at that latency carries under five uploads a second, where six are offered, which fits the shortfall.

**Cause.** What makes a lone upload that slow is not known.

**No fix was tried.**

**Test.** None yet.
