# A round of many batches slows uploads (open)

**Found by** models that ran `splitsum bench --round --mode http2 --cores 8 --many-tasks 10000`.

**How it shows.** On a quiet machine, 0.8.0's uploads had a p99 of 264, 227 and 549 ms during the round, against 47, 40 and 48 before it. The aim is twice at most.

**Cause.** It seems to be the node's, and not the sender's. The benchmark gives each node two cores, and so one async thread, which takes its tasks in order. With four such threads,
two earlier runs gave 97 and 79 ms. [Batches' drivers have left that thread](../../decisions/rounds-on-their-own-threads.md), but the rest of a round has not. One profile
of a debug build, on a busy machine, found about 4 s of work on it at each of the Leader's nodes:

| On that thread | Share |
|---|--:|
| Applying control's entries | 9 to 10% |
| Applying lanes' entries | 6 to 7% |
| Answering reads, which come in waves of 500 | 3 to 8% |
| Reading control's metadata, at its followers | 7% |
| Serving sockets, for polls and uploads | 13 to 16% |
| Raft's own loops | 11 to 12% |

No part is large, so moving one of them is unlikely to be enough. A wave of seals also comes before uploads in a lane's log, on whichever thread.

**What was tried.** The branch `door-trials` has switches for polls on the drivers' threads, more async threads, smaller waves and fewer polls at once. Their one run passed its
time limit, and printed nothing. A [briefer pace](../../decisions/a-pace-without-guesses.md) should also have lowered the p99 before a round, which makes the aim harder.

**Test.** None: it is a matter of speed.
