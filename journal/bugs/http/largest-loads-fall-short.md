# A thousand nodes with one connection each took less than in 0.3.0

**Found by** a model tester.

**How it showed.** On 0.4.0, 1,000 nodes with one connection each took 1,900 of 3,000 reports a second, where 0.3.0 took 2,990.

**Cause.** Not the number of nodes, but their tick of 1 s: three nodes with that tick take 11.8 of 18 a second, and 17.9 with the usual one. At that tick
uploads gather for 300 ms, and did so for at least 225 ms however hurried their senders are (`Limits::of` in `aggregator/src/pace`). So an HTTP/1.1
connection carried four a second. The floor is there because a pool runs short just when a crowded machine's cores do.

**Fix.** The floor is 150 ms, which is seven uploads a second.

**Cost.** None that showed. These are three runs each of `splitsum bench --nodes 1000 --task page-load --task errors --share-cores` on 8 cores of an AMD EPYC, all exact:

| Offered | Before | After |
|---|---|---|
| 3,000 a second on 500 connections, for 20 s | 1,963 to 1,966 uploads a second | 2,886 to 2,944 |
| 60,000 a second, for 45 s | 52,600 to 57,000, at 95 to 105 µs a report | 54,600 to 59,000, at 92 to 100 µs |

**Test.** `one_connection_carries_a_node_s_share_of_the_usual_load_among_a_thousand_nodes`. On three real nodes, `tests/cases/http/lone-connection-at-a-long-tick`.
