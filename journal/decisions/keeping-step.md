# One wake-up does everything

**Problem.** At 3,000 pooled reports a second, a report cost 5 times what it did at 50,000, and Larkspur spends most of its day there.
A profile showed no hot spot: no function had over 2.5% of the time. Each of a triple's three lanes ran a round of Raft every 10 ms,
which is about 14 wake-ups with cold caches, for ten reports. The same cost, times 500, kept a thousand nodes from the peak.

So the lever is the number of rounds, and the number of threads that each one wakes. A longer period would cut both, but p99 was
to get no worse. A prototype for a thousand nodes had changed nothing on 3 + 3.

## What each change gains at 3,000 a second
3 + 3 nodes, both Larkspur tasks, 12 s. Each pair ran at the same moment on the same 8 cores of a crowded Zen 5 host (yardstick 260
to 360 µs), so only the ratio within a pair means anything.

| | Without | With | Ratio | Wake-ups a report |
|---|--:|--:|--:|---|
| The [new pace](gradual-pace.md) alone, against 0.3.0 | 494 | 487 | 0.99 | 2.0 to 2.0 |
| That, and cycles on the wall clock's grid, against 0.3.0 | 432 | 412 | 0.95 | 2.1 to 2.0 |
| A triple shares one lane, with all else on | 402 | 315 | 0.78 | 1.8 to 1.2 |
| A light worker runs on the runtime's thread, with all else on | 358 | 329 | 0.92 | 1.4 to 1.15 |
| A runtime without work stealing, with all else on | 354 | 347 | 0.98 | noise |
| All of them, against 0.3.0; the same on a quieter host | 487; 322 | 381; 226 | 0.78; 0.70 | 2.2 to 1.2 |

Two builds that in fact did the same differed by 5% in one such pair, so that is the noise.

**Code in huge pages** gained 2.1 µs of 77 in the prototype for a thousand nodes. My first try was that pair: it seemed to gain 5%, but the
linker had not aligned the code, so nothing can have been mapped. With 24 MB mapped, it gained 0 and 2% on 3 + 3. With every other one
of 500 Leader nodes using it, the median node used 3,634 against 3,499 µs a second under load, then 3,294 against 3,287, and 286 against 311 when idle. It
needed `unsafe` and a linker flag, so it was dropped.

## Sharing a lane
An earlier prototype had tried one lane for a triple, and gained nothing. Its nodes were not in step, so the lane still ran three
rounds in each period, and the forwarding came on top. It pays only if the three entries arrive together, and Raft then takes them as one
append. Syncs fell from 0.29 a report to 0.15.

- The old gathering let the first proposal go at once, and held the next for 10 ms. For uploads a *round* now waits for the nodes
  that have lately sent, which on one machine takes a fraction of a millisecond.
- Releasing three waiting tasks is not enough. By reading Tokio's scheduler, the first would wake Raft into the slot that runs next, and Raft
  would append that entry alone. So one task makes all of a round's proposals.
- Merging the three into one entry, above Raft, would save a little more. It needs a new message, and a second account of unknown outcomes. Not built.

**The price** is a hop: 0.4 to 0.7 ms at the median, and 0.4 to 2 ms at p99. And while the shared lane's leader is paused, every node's
uploads wait the 60 ms until a hedge, where before only its own did. So a triple shares only while entries are quick and no sender is in a hurry.

"Quick" first meant that the quickest entry took under 3.3 ms. On separate machines, behind tunnels and with clocks that were not closely
set, that held, but the hop took p99 from 22 to 29 ms. It now goes by what entries usually take, the hop included.

**The period pays for the hop.** With later gains elsewhere there was CPU to spare, so three periods for a pool were each run beside 0.3.0.

| Period, ms | CPU, as a share of 0.3.0's | p99, ms; 0.3.0's |
|--:|--:|---|
| 10 | 0.60 | 15.8; 14.5 |
| 9.1 | 0.62 and 0.63 | 16.0; 15.2 and 16.9; 17.2 |
| **8.3** | 0.64 and 0.66 | 15.8; 15.6 and 15.3; 15.6 |

Jobs were later made to finish in a steadier stream, which took the share to 0.70, with a p99 of 14.1 against 14.4.

## One thread
The prototype ran the worker as a task only on nodes that are set to one core. A real node has more, and is nearly idle for most of
the day. So the first worker now moves between its own thread and the runtime by its load, with one loop for both. As a task it sleeps
on a `timerfd`, because Tokio rounds a timer up to its own next millisecond, and `epoll_wait` rounds up again. That is as wide as a round's window.
