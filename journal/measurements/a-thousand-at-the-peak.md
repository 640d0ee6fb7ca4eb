# The peak on a thousand nodes

**Problem.** Both clusters and their fleet must run as 1,000 nodes on one 8-core machine, at 60,000 reports a second. That allows 133 µs a
report for everything. A C program with the same processes, sockets and syncs, and no TLS, Raft or cryptography, is the floor. It took 44 to 45 µs on the
machine below, and 48 on a second one.

All runs are single ones, on Zen 5 virtual machines whose hosts were busy (yardstick 220 to 340 µs), with both Larkspur tasks and 40,000
kept connections. Each build also holds whatever else had been done by then, so the rows show progress, and not what one change gains.

| | Offered | Accepted | Nodes, µs a report | p99 |
|---|--:|--:|--:|--:|
| 0.3.0 | 30,000 | 19,600 | 303 | 20 s |
| [Neighbours in step](../decisions/keeping-step.md), and one thread | 40,000 | 35,100 | 166 | 8.8 s |
| The same with one connection type, warmed up at a lower rate, in its steady part | 45,000 | 44,400 | 89 | 0.45 s |
| That cluster, a minute later | 60,000 | 37,600 | 140 | 18 s |
| Later hedges and less hurry; also claims through one gatherer, and the shared log | 60,000 | 59,400 | about 65 | 0.83 s |

Then, cold and through `splitsum bench`, with every total exact:

| | Nodes and fleet, µs a report | p50; p99 | Oldest pending | |
|---|--:|--:|--:|---|
| Ten minutes (floor 41 before, 45 after) | 62 and 36 | 0.23; 1.02 s | 8 s | all at the first try; 10.4 GB |
| Ten minutes, with jobs that finish in a steady stream (floor 49 after) | 68 and 38 | 0.27; 0.89 s | 7 s | all at the first try; 10.4 GB |
| A minute, with the busiest node of each side killed | 71 and 37 | 0.25; 1.29 s | 13 s | 187 resent |
| 40 s with 16 shards | 70 and 37 | 0.23; 0.93 s | 10 s | before jobs' wait was shortened |
| 40 s with 64 shards | 90 and 39 | 0.50; 3.5 s | 10 s | the same, and profiled for 5 s of it |

At 12,000 a second, which 0.3.0 can carry too, a report cost 226 µs against 333, in turns (yardsticks 214 and 346), and p99 was 0.78 s against 0.39.

With 64 shards, reports still cost far more than the 4 µs that was hoped for, although claims are gathered. The cause was not found. Threads for the disks'
chores took 2% of the machine in that profile, against 0.5% in an earlier one with 16. On the second machine (yardstick about 340), the story kept every promise at its full
rate, but took only some 45,000 a second in its burst, with a p99 of 12 s.

## The collapse
My first runs all started cold and over capacity, so I took the cost of the collapsed state for the cost of the design, and blamed the host. The
floor program showed that the host was fine. One cluster that was kept running, and sampled every 6 s by kind of node, then carried 45,000 a second
with two cores idle, and only 37,600 when it was offered 60,000.

In that last run, the 15 busiest nodes fell from 0.9 cores to 0.4, the others rose, and 200 connections were opened each second. Under fair scheduling,
a lane's leader gets no more of a full machine than a node that only forwards. So its lane is slow, a hedge to an idle lane wins, and that lane
now needs jobs, connections and memory of its own. The hedge's delay follows the usual wait, but only winners are timed, so it never rose.

| Option | |
|---|---|
| Hedge only when the lane's leader is silent (a prototype) | It slowed failover everywhere. |
| **Wait three ticks longer, but only where the tick is long** | Built. A killed node still fails at once, by its connections. A paused one costs its neighbourhood 3.3 s, where an election takes 6. |

Two smaller loops fed the same collapse. A pool that ran short halved the period, just when cores were short, so on a crowded machine it may now take off only a
quarter. And an upload that waited for a connection got a task, which took the fleet from 39 µs a report to 50 or more, so it now waits in a plain queue.

The fleet's three sending threads were also 3 among a hundred that could run. `local up` now starts crowded nodes at niceness 10. By itself
that did not prevent the collapse.

## Smaller things
- Each neighbourhood's grid is shifted by the golden ratio, within a third of a tick, as in the prototype, where it gained 3.8 µs. It was not measured alone again.
- Jobs waited 5 s to fill at this tick, and the oldest pending report reached 10 s, which is the limit. They now wait 2.
- Every minute all 500 lanes took the new watermark at once. Each now takes it every ten minutes, at its own moment.
- The prototype did not save a directory that differed only in its version. That is unsafe: recovery picks the newest directory by its version.
- In the story, preparing the search for a thousand nodes' secrets stopped the timeline for 5 s of the burst. Searching less often would have been a weaker check, so it is prepared on another thread.
