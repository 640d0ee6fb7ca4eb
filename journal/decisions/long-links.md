# Long links

**The problem.** With one of three regions cut off, [15 nodes took 7,000 pings a second of 20,000](../measurements/where-the-time-goes.md), with
their cores 9% busy. The last pair of regions was 70 ms apart.

**The choice.** A link is striped over more TCP connections as it carries more in a round trip. The window of appends follows the
same measure. An entry that waits in a moving queue is not hedged.

## What each change gains

A model made these runs, once each, on one machine that had a load of 20 to 50 on its 32 cores. Three nodes a side had a network
namespace each. The kernel had no `netem`, so a program held up packets between TUN devices: the TCP and its buffers were Linux's own.
One region was cut off, and the two Leader nodes that were left, 70 ms apart, were offered 5,000 pings a second in 160 slices. That is
47 MB/s each way. One release build had a switch for each change.

| | Pings a second, from the 4th to the 20th second | In the last 4 s of those | An entry then takes | Hedges a second | Bytes sent for each one stored |
|---|--:|--:|--:|--:|--:|
| Before | 3,300 | 4,120 | 960 ms | 6 to 18 | 1.6 |
| No hedge from a moving queue | 3,590 | 3,810 | 1,020 ms | 0 after 8 s | 1.1 |
| That, and more connections | 3,400 | 4,570 | 850 ms | 0 after 13 s | 1.3 |
| Those, and the window | **5,410,** catching up | **5,050: all** | **206 ms** | 0 after 8 s | 1.1 |

The window alone was not run, since one connection cannot fill the old one. The build of that morning, on a busier machine, took 1,550
to 1,800 of 4,400. The connections alone gain little: the old window was hardly above one send buffer.

## The options

| Option | Why not |
|---|---|
| Spread a peer's *groups* over connections | It was the first plan. But a node sends all its uploads to one lane, so one group has nearly all of a pair's bytes. |
| A larger send buffer | `SO_SNDBUF` is capped by `net.core.wmem_max`, and the way past that needs a privilege. Setting it also ends the kernel's own tuning. |
| Tell operators to raise `tcp_wmem` | It worked, at 220 to 390 ms an entry. But nobody would learn that they needed it until a region was lost. |
| Let appends arrive in any order | A follower refuses one that is early, and Raft then steps back and sends it all again. |
| A fixed number of connections | A short link would pay for them in descriptors and in batching, and each would be too idle to keep its congestion window. |
| More connections when much *waits* | A narrow link, or a slow follower, has much waiting too. A larger window there only lengthens the queue for other groups. |
| **More when much is *carried* in a round trip** | Chosen. It is the rate times the least round trip, as in BBR. The round trip is the heartbeats', which have their own connection. |

Requests already had consecutive numbers, so the other end needs only to serve them in that order. Replies all take the first
connection, so the failure detector, the probes and the check for a machine that has gone back in time see one link, as before.
The handshake shows whether the other end knows of this, and a node of 0.7.0 is sent what it always was.

A new connection is first sent 2 MB of padding. By arithmetic, and not by a run: TCP's slow start would otherwise take seven round trips
for its first entry, and every later request on the link would wait behind that one.

**Hedges.** They were already limited to a tenth of the bytes, so they alone could not have doubled the traffic. But a hedge that wins
begins a detour, which sends *all* entries to the other lane. With two nodes left, that lane's leader is across the same link, and
sends each entry back over it. Now an entry is hedged only once its lane has answered nothing for the usual delay, or has answered a
later entry. A lane that is steadily too slow for its load is thus left to the [verdict on sick nodes](../../docs/internals/replication.md#degraded-nodes).

## What it costs in one region

A second connection needs 1 MB in flight, which at 1 ms is 1 GB/s between two nodes. Only a triple's partners exchange heartbeats, so no
other link ever gets one, however large the cluster. A node of three copies has 30 more outgoing connections at the very most, and as
many incoming. That is by construction: 1,000 nodes were not run.

CPU a report in one region was not compared with and without the change. Each request costs a few more counters and one more uncontended lock.

## On many machines

**The question.** Do 15 nodes now keep 20,000 pings a second through a region's loss, and what do the other nodes' uploads wait when one is
killed, paused or wiped at 80% of capacity? One shared machine has neither the links nor the quiet for that.

[They keep it](../measurements/where-the-time-goes.md#the-table-again-after-the-days-speed-work), at 210 to 300 ms an entry, with exact totals. The two nodes that were
looked at had five connections for entries to their last partners.

## Why nothing is summed at first

It is several waits in a row, and no fault. These times are from a trace of the run on one machine.

| Wait | Across regions |
|---|---|
| The fleet starts | 3 to 6 s, which the first table counted |
| The first job's way to the Helper: company for its reports, a round of claims, and a test job | About 5 s |
| The Helper's answer | 1.3 to 2.8 s. Its own claims and commit cross regions too. |
| The Helper's window begins at 512 KB, and doubles with each such cycle | It was 1.2, 3, 5.7 and 11 MB at steps of about 3 s. |

The guess was that the window was all of it. But with the window held wide open, the first sums came only about 3 s sooner, and the rate was
no better 10 s in. So it was left as it is, since it protects narrow links. With 1,600 slices on 15 nodes, summing reached the uploads' rate after 20 to 25 s.

## What stands in the way

**Summing falls behind while a region is lost:** 11,000 to 16,000 pings a second of 20,000. Nothing is lost, but results are late. A job holds its
reports in memory for its whole cycle, so 192 MB and a cycle of 5 s allow about 2,000 pings a second on a node. On two nodes 70 ms apart, offered
4,000 a second, the default summed 3,400 and `jobs_memory_mb = 768` summed 4,000. That is one run of each, and the second had an upload's
p50 at 1,150 ms against 240, for a reason that was not found. The remedy is a shorter cycle, or jobs that give up the Leader's shares
once they have been verified. Since then [sweeps use all of that memory](sweeps-under-overload.md), and summing kept up in
[one run of a trial build](../measurements/full-size.md).

A link that loses packets holds too little in each connection to be given another. Snapshots still take one connection, so a replica
is rebuilt at 40 MB/s at 70 ms.
