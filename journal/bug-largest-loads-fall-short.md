# A thousand nodes with one connection each took less than in 0.3.0 (open)

**Found by** a model tester.

**How it showed.** On 0.4.0, 1,000 nodes with one connection each took 1,900 of 3,000 reports a second, where 0.3.0 took 2,990.

**Cause.** Not the number of nodes, but their tick of 1 s: three nodes with that tick take 11.8 of 18 a second, and 17.9 with the usual one. At that tick
uploads gather for 300 ms, and for at least 225 ms however hurried their senders are (`Limits::of` in `aggregator/src/pace`). So an HTTP/1.1
connection carries four a second. The floor is there because a pool runs short just when a crowded machine's cores do.

**No fix was tried.** A lower floor is a change of tuning that would have to be measured against 60,000 reports a second on those nodes. Nothing is
lost or refused, and more connections lift the limit.

**Test.** `tests/cases/lone-connection-at-a-long-tick`, which is expected to fail.
