# A pace that cannot run away

**Problem.** The [first pace](pace.md) set the period to four times the queueing delay. But a longer period makes larger entries,
which take longer, and it leaves a small pool with fewer requests in flight. So the signal fed on itself. On separate machines at 60,000
uploads a second, p99 was 106 ms where the disks allow 5, and a killed node cost the others half a second. Senders were also
sorted into three kinds, with a cliff between them. One connection that looped `GET hpke_config` beside 3,000 browsers a second took
the cycle from 20 ms to 1, and doubled everyone's cost. On a thousand nodes, a pool that was slightly too small did the same.

## What prototypes had shown
| Each by itself | |
|---|---|
| A multiplier of 1 in place of 4 | p99 from 106 to 40 ms on good disks, and from 152 to 81 on 1,000 IOPS. At 250 IOPS, no gain. |
| Reading sockets every 10 ms, whatever the period | from 152 to 111 ms on 1,000 IOPS |
| Shortening the cycle by an eighth while a pool looks eager | 4.7 µs of 77 on a thousand nodes |
| A period of 500 ms on a thousand nodes | no gain |

All three gains are in the rule below, so they were not landed, or measured again, one by one.

## The rule
**What a sender can afford.** Take a pool of *N* connections that are used in turn, at rate *λ*. From a reply until that connection's
next request is read, about *N/λ* less the commit time passes, whatever the period. And the pool suffices just while the period is
less than that. So the rest that the node can see is the budget itself, with no feedback in it, and a request asks for two thirds of
it. For a sender in lockstep the rest is under a cycle, so the period shrinks by a third each time until it is 4 ms.

| How to combine many requests | On paper, with 16 connections in lockstep beside 1,000 browsers a second |
|---|---|
| The most hurried one decides (before) | 4 ms, but also for one connection that brings nothing |
| The mean of their patience | Settles near 11 ms, and those connections lose half their rate |
| **The mean of its inverse** | Settles near 5 ms. Each request buys its own share of the node's wake-ups, so cost grows in proportion. |

**What the disks need.**

| Option | |
|---|---|
| The period is the queueing delay | Stable only while an entry's transfer takes less than its gathering did. It also outlasts a stall, and a sender in lockstep waits for nothing. |
| Nagle's algorithm: one entry at a time | No estimate at all. But 30 ms between zones would add 15 to every upload, and at the peak it loses the pipeline. Rejected on paper. |
| A controller that raises the period at each stall | It cannot tell its own stalls from a neighbour's, or from a dead node. The log's writer can, so that belongs there. |
| **The queueing delay, but only while an entry is under way** | Built. An entry's own transfer is taken out by a second minimum, of the time for each byte. |

## The model
`pace/tests.rs` plays the real `Pace` and `Cadence` against pools, browsers and a lane. My first lane synced each entry by itself,
and three of the tests failed: after 0.9 s of slow syncs, uploads waited 2.6 s. A real log takes all waiting entries in one sync,
and with that in the model they pass. So the pace depends on that group commit. It only thins entries, and does not protect a disk by itself.

## Several workers
Before, a worker cut the entry only if it was the only active one. Otherwise a timer did, and an upload waited once in its socket and
again in its entry. Now all workers wake on the same grid, and the last to finish reading cuts. An entry for each worker would have
needed no agreement, but costs a browser about 3 µs on paper, and multiplies the disk's operations.

## Measured
Separate 4-core machines with uncapped disks, pooled, both Larkspur tasks, 14 s, every total exact. The network is tunnelled through the
machines' own cores, and carried no more than about 50,000 uploads a second, so 60,000 could not be judged. Later builds hold other changes too.

| p99, ms | 0.3.0 | Now |
|---|---|---|
| 3,000 a second | 22; 19 | 20 |
| 24,000 | | 44; and 367 once, cause unknown |
| 30,000 | 108 | 33 |
| 42,000 | 346 | 75; 40 |
| 24,000, the worse of the other nodes while one is killed | 205; 438 | 67; 463; 127; 47 |
| 24,000, the same while one is paused for 8 s | 83; 253 | 142; 187; 87 |
| 42,000, killed; paused | | 237; 334 (an earlier build: 1,180; 1,966) |

The 463 and the 187 came just before that 367, so the network was probably disturbed then. At 42,000 each survivor takes more than
one node could when all three were offered 60,000. So the aim of 60 ms beside a failed node was met in only one run.

On one machine, a looping `GET hpke_config` on each node added nothing to the cost of 3,000 browsers a second (402 and 417 µs without, 382 and 398 with).
That loop was a slow script, which cost 0.3.0 only 7 to 20%. At 50,000 pooled a second on 5 shared cores, a report cost 59 to 61 µs against 61 to 65, but p99
was 43 to 56 ms against 31 to 45. Turning off the grid, the shared lane and the single thread did not clearly change that. Saturated on 4 cores, it cost 50 against 56.

## One very slow disk
With every sync taking 8 ms, and one node's 150, a proxy sent 3,000 a second on 96 connections. That needs a mean latency under 32 ms.
I expected the new rule to mend it, and it did not: p99 went from 7.0 s to 4.9. Each node's own latency showed why. Two of the three lanes
needed their standby for every commit, the one that the slow node leads and the one that it follows first. Each entry there first waited out
the standby's patience.

- The first fix ended the rests after four entries in a row had called for the standby. That helped one lane, until the shared log made syncs a
  little longer. Entries overlap, so one call also commits the next few in good time, and there were never four in a row.
- The second compares the times themselves: no rests while the other follower's round trip, or the leader's own sync, is longer than that patience.
  The median is then 22 ms, and p99 43 to 45.

## Known limits
- A pool that reuses its most recent connection first, as nginx does, looks like one in lockstep. So does a busy HTTP/2 connection.
  Both get 4 ms, as they did before. Comparing the requests in flight with their recent peak would tell them apart, and is untried.
- A machine that is short of cores, but has the usual tick, now makes more entries than before, since they wait for one queueing delay and not four.
  In one run of 48 + 48 nodes on 8 cores at 11,000 a second, the Leader cost 444 µs a report against 369. That is the likely cause, and was not confirmed.
- So does a disk that is short of operations. At 3,000 a second on 250 IOPS, the Leader cost 217 to 255 µs a report against 0.3.0's 151. There 0.3.0 wrote far fewer
  entries, with a p99 of about 400 ms against 62. The log now merges entries into few syncs, but each still costs a round of Raft. Taking the log's
  gap between syncs as the least period should win most of that back, and is untried.
