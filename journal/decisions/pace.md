# One pace for the write path

**Problem.** At 3,000 reports a second, a pooled report cost 360 µs, and its cryptography 15. The six nodes wrote 2,100
entries a second, each with a sync of its own, and their threads went to sleep seven times for every report. The same
overhead kept a thousand nodes on one machine, and a 500-IOPS disk, far below the peak.

CPU on the virtual machines varied by up to 40% between two runs of one build. So the steps below were steered by counts,
which repeated to within 3%, and CPU was only confirmed at the end. [Performance](../../docs/reference/performance.md) has those figures.

## The benchmark first

Its 2,048 connections and its one second of queue set the rate before the nodes did. With 8,192 and two seconds, the
unchanged nodes of 0.2.0 went faster, so every comparison now runs both builds' nodes under one fleet (`--binary`). Two
faults of the new benchmark showed only at a thousand nodes, or with slow claims. Its first reading took so long that most
of the run went uncounted. And when a job's life was longer than the throttle's queue, it steered itself down to 13,000/s and
called that sustained. It now says that the fleet was the limit if a search leaves the nodes half idle.

## Steps, at 3,000 pooled reports a second

| | Entries a second, all copies | Syncs a second | Wake-ups a report |
|---|--:|--:|--:|
| Before | 2,150 | 2,150 | 7.1 |
| One follower fed in batches | 2,160 | 1,520 | 6.2 |
| And an entry of uploads every 10 ms, not 4 | 1,190 | 880 | 4.8 |
| And jobs of 2 MB or 2 s, not 1 MB or 1 s | 1,000 | 730 | 4.3 |
| The first two, with [paced serving threads](pacing-the-front-door.md) | 1,190 | 880 | 2.2 |

At 40,000 a second, claims every 500 ms and jobs' steps every 100 ms took 2,220 entries a second to 1,560. Claims every
second, with the larger jobs, took it to 1,230. But jobs hold their memory while they wait, and bulk uploads then lost rate.
So only the Leader waits for 500 ms, steps go every 50 ms, and the memory for jobs was doubled. The Helper's claims stay at
250 ms, since another Leader may send it few jobs at a time.

## What sets the pace

| Signal | |
|---|---|
| A setting | Rejected: the right value differs by disk, machine and hour. |
| How long entries take | Rejected on paper. Zones 30 ms apart would then wait 100 ms for nothing. |
| The node's own sync time | Rejected on paper. Most nodes of a large cluster only forward, and have none. |
| **How much longer entries take than the quickest did**, as in delay-based congestion control | Built. Slow disks and crowding show in it, and distance does not. |

It did not suffice on a crowded machine. There the period settled near 170 ms, because the signal rises only once the cores
are nearly all busy. So a long `tick_ms`, which `local up` sets when it crowds a machine, counts as queueing from the start.

## The standby

A fixed rest of 50 ms would have saved nothing for shards, whose entries come 80 to 300 ms apart. So a rest is sized by
what it gathers. The hard part is when to end it early.

- After a few times the usual commit time: a follower that dies makes commits slower, which makes the wait longer, and so on.
- After a fixed 5 ms: on a slow disk, where a third fewer syncs matter most, the standby would never rest.
- **After twice the standby's own round trip.** That does not depend on the other follower's health, and waiting then never
  costs more than three times what asking at once would have.

The first version let the standby fall any number of small entries behind. A test showed why that was wrong: a lead is not
handed back to a node that is 50 entries behind in any group. Excusing small entries broke that test, so a rest now also ends
at about 20 entries. Control was exempt at first, which would have kept every fault test of the hosts off the new path.

## A thousand nodes on 8 cores

These are single runs on virtual machines whose yardstick was 230 to 320 µs, with the fleet on the same cores.

| | Offered a second | Accepted a second | |
|---|--:|--:|---|
| Before | 15,000 | 8,900 | 75% at the first try |
| With the pace and gathering | 20,000 | 8,700 | 65% at the first try; handshakes in the profile |
| And a lane kept for 100 s, later hedges, fewer Helper addresses, shared timers | 22,000 | 21,800 | all at the first try, p99 348 ms |
| And a long tick counted as queueing | 40,000 | 28,800 | all at the first try, but queued in the fleet for seconds |

The wrong guess was that entries were the whole cost. Every ten seconds all 500 nodes moved to new lanes at once, and each
move, hedge and far Helper address opened connections that opened more. An idle node also woke 13 to 17 times a second, at
about 150 µs each with cold caches. Shared timers took the idle cluster from 2.1 cores to between 0.9 and 1.7.

In the last run the 450 Leader nodes that only forward took 2.5 cores, the rest of the Leader 1.5, the Helper 1.3 and the
fleet 2.0. So 60,000 a second is out of reach on such a machine, and one process cannot hold the 36,000 connections that it
would take.

## What it did not gain

At saturation with IFMA, a pooled report cost 44.3 µs against 44.9, in one pair of runs. Entries were already large there.
By `perf`, a third of that is verifying, of which two thirds is X25519. The kernel's work on clients' sockets is 28%, their
TLS and HTTP 11%, replication and jobs 15%, and the disk 8%. A single-threaded runtime for replication made no difference
that the noise let through.

The price is latency. The median upload at 3,000 a second went from 5 to 8 ms. At 100,000 a second the 99th percentile went
from 24 to 44 ms in one pair, probably because jobs now start in larger bursts. On separate machines with a jittery network
it was 108 ms at 60,000 a second, where 0.1.0 had measured 55. Whether four queueing delays is too long a period there was
not examined.

## Finer points, as of format 6

A node reads its sockets as often as its recent requests ask on average, and writes an entry as often as the uploads
among them do. So a proxy with a small pool hurries it, but only in proportion to what that proxy brings. A full batch
ends any wait. A long [`tick_ms`](../../docs/reference/configuration.md) lengthens every period, up to a third of a second for uploads.

While an entry is still under way, the next also waits for up to the *queueing delay*, and never for more than a tick.
That is how much longer entries have lately taken than the quickest of their size would. So a node that is short of disk
operations or of cores makes fewer and larger entries, with no setting to tune. Neither the distance between nodes nor an
entry's own size counts, so a longer period cannot feed on itself. Jobs' steps and claims slow down under queueing too.

Three more rules make one wake-up do the work of many:

- **Nodes keep step.** Periods end on multiples of themselves by the wall clock, and so does a node's other periodic
  work. Each neighbourhood has its own offset. Clocks that disagree cost some sharing, and nothing else.
- **Neighbours share a lane** while they take under 12 MB a second between them, so that their entries share one append
  and its syncs. A cluster of one triple does so only if its senders are in no hurry, and its entries take only a few milliseconds.
- **A light load runs on one thread.** While a node's connections need under a fifth of a core, the thread that
  replicates serves them too.

Cycles come as often as recent requests ask on average ([the pace](../../docs/internals/architecture.md#the-pace)). A nearly idle node waits a
quarter as long. Only as many threads serve as the load needs, up to `cores`. In one cycle a connection gets at most
256 KB read, or about 4,000 HTTP/2 frames, and fewer if they touch many streams.
