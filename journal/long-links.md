# Long links

**The problem.** With one of three regions cut off, [15 nodes took 7,000 pings a second of 20,000](where-the-time-goes.md), with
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
later entry. A lane that is steadily too slow for its load is thus left to the [verdict on sick nodes](../docs/internals/replication.md#sick-nodes).

## What it costs in one region

A second connection needs 1 MB in flight, which at 1 ms is 1 GB/s between two nodes. Only a triple's partners exchange heartbeats, so no
other link ever gets one, however large the cluster. A node of three copies has 30 more outgoing connections at the very most, and as
many incoming. That is by construction: 1,000 nodes were not run.

## What stands in the way

A link that loses packets holds too little in each connection to be given another. Snapshots still take one connection, so a replica
is rebuilt at 40 MB/s at 70 ms.

**The question for many machines.** Do 15 nodes now keep 20,000 pings a second through a region's loss, and what do the other nodes'
uploads wait when one is killed, paused or wiped at 80% of capacity? One shared machine has neither the links nor the quiet for that.
