# Rounds that end early for bundles

**Problem.** While a backlog of pings drained, both operators were about 30% busy. A bundle passes three [rounds](gathering-claims.md) in a row at the
Helper: its gates, its claims and its commits. Each waited up to 250 ms, and a delivery took 0.63 to 0.69 s. The Leader's memory for jobs is held
meanwhile, and a lane's rate is that memory divided by a job's life. A round did end early once claims held 48 MB, but gates and commits counted for nothing.

## Options
| | Verdict |
|---|---|
| An entry of its own for each step, as a large single job has | Not built. A bundle of 2 MB has claims for every shard, so it would cost a round. |
| No wait while 8 MB of bundles are under way at a node (the prototype) | A drain took 20.5 s against 27.4, in one run. But every request of that node then makes a round, however little waits for it, and the Helper's CPU rose from 142 µs a ping to 159. |
| The Leader says when it is behind | Not built. A steady sweep is a short drain, so the last span of a backlog looks the same. A bundle also has no field for it. |
| **A round ends once bundles of 8 MB at one node wait for it** | Chosen. |

So each early round serves at least 8 MB, and a node still hands its requests over only every 50 ms. A load that brings a node less between two rounds
has the very same entries as before, and single jobs are not affected. No sync or copy is skipped. The gatherer needs no change, so it may run 0.8.0.

In the simulator, 9 MB of bundles at one node are answered in under 250 ms, with at most four entries in a shard. 3.6 MB take 439 ms and three entries
(`bundles_wait_for_the_helper_s_three_rounds_only_while_they_hold_little_memory`).

**Cost.** Steady sweeps of long reports come in bursts, which end rounds early too: at most three rounds for each 8 MB, or 440 pings.
