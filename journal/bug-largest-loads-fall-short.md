# A thousand nodes took less than in 0.3.0 (open)

**Found by** a model tester.

**How it showed.** On 0.4.0, 1,000 nodes with one connection each took 1,900 of 3,000 reports a second, where 0.3.0 took
2,990. The largest loads (1,000 nodes, a long burst and a backlog of 100 million reports) have not been run on this
version.

**Cause.** Not known.

**No fix was tried.**

**Test.** None yet.
