# One cursor for each partner

**Problem.** On 0.8.0, a backlog of pings in 800 slices was read 7 to 17 times, while both operators were about 30% busy. In overload the log stayed at
3.3 GB with 0.9 GB pending, and nothing was stored for 20 s. Counters in a prototype showed why. Two loops swept each lane, one at the log's end and one over
what that had left. They competed for memory, and the loser dropped its loads: 667 to 886 times in one overload. Busy slices had jobs of their own, which read every
entry again. [Earlier changes](sweeps-under-overload.md) had helped only a lone partner, and only while no task had jobs of its own.

## The design

One loop in each lane, which never waits for a partner. Each partner has a cursor, which lists a span only when all of the one before is on its way.

| Choice | Other options, and why not |
|---|---|
| One loop with a cursor for each partner | A loop for each partner is simpler. But short reports are read with their whole entries, so a hundred partners would read each a hundred times. |
| Notes of checksums belong to entries, and last across spans | They belonged to one listing's jobs. Cursors drift apart, and each would then read every entry whole: by arithmetic 2.8 times the bytes for two partners. |
| A cursor goes back every 3 s, and stops where it stopped before | Always listing from the oldest report lets one task that fails at once stop the cursor. Running on past the old end makes slivers, and so small jobs. A fixed grid of spans would cut up to twice as many jobs in a steady load. |
| Awaited reports replace the cursor's loads, which are listed again later | Giving awaited tasks jobs of their own, as before, worked for 16 tasks at most, and not for reports that were in a shipment already. |
| The oldest get a third of the bytes while awaited reports go on | Without that, collectors that ask for the running hour would pin the log. Single jobs have the same rule. |
| A waiting shipment looks each second for awaited jobs | Gathering only what the link carries needs its rate, which is unknown when the first 192 MB are gathered. |
| The memory itself notes who was refused, and divides a partner's share between its bundles and single jobs | A share for each way would let a hung partner hold 94% of the memory. A flag from each lane would miss the node's other lanes. |
| Nothing is moved within two spans, while the oldest report's cursor ships its part of 64 MB in 10 s | At first it only had to answer, which [let a quota fill the disks](../bugs/disks/quota-pins-the-log.md). Judging by how far the cursor has come fails, since a move looks like progress. |

## What each change gained

A model's prototype, for a lone partner, drained one backlog of 188,899 pings on a busy machine. Each figure is one run.

| Change, by itself | Seconds | KB read a ping |
|---|--:|--:|
| 0.8.0 | 27.2, 27.6 | 212, 236 |
| In order | 17.1 | 135 |
| [Reading parts](reading-parts.md) | 18.9 | 102 |
| Busy slices stay in the sweep | **33.6** | 185 |

So the last is a loss without the first. The final design has the first and the last, and was compared with a build that already read parts and finished a
lone partner's spans. These are single runs on a busy machine, where counts repeat and times do not. Every total was exact.

| | Before | After |
|---|--:|--:|
| KB read for a ping of 18.6 KB, draining | 33.5 | 27 to 30 |
| The same in overload | 93 | 36 |
| The log in overload, of the backlog: mean and worst | 2.1 and 4.4 | 1.3 and 1.4 |
| Pings stored a second, in the worst 10 s of overload | 0 | 1,238 |

In overload, "before" ran on a quiet machine and "after" on a busy one. A second run, in which the backlog shrank to 0.9 GB, had 1.6 and 3.8 for the log:
what is finished and kept is about a span in each lane, however small the backlog is.

On a quiet machine, three drains of 200,000 each took 16.9 to 21.2 s on 0.8.0, 8.3 to 8.9 s before the cursors and the Helper's hurried rounds, 5.5 to 5.7 s with those rounds
alone, and 5.7 to 7.1 s with both. So **the cursors gain nothing in a lone partner's drain,** and may cost a second. Their gains are in overload, and among partners. In the simulator,
three partners read a backlog 5.3 times before, and under 2.1 times now.

With 80,000 pings, a drain read 36 KB a ping when a Leader's node was killed, and **60 KB beside a hung partner.** Its quarter of the shared entries is read too.
That explains at most 50, and the rest was not looked into.

## What binds a drain now

- **The Helper's cores.** At 106 µs a ping, four of them need 5.3 s for 200,000.
- **The window's slow start,** for about 2 s. A trace showed it at 0.7 MB after the first answers, and at 5 MB 1.2 s later, where the memory for jobs needs about 12.
  Growing faster would overshoot behind a proxy that buffers, and gains nothing in a long drain. It was not tried.
- **The Leader's CPU stays near 100 µs a ping,** or 0.73 of 0.8.0's where 0.45 was the aim. In one profile, verifying had 36%, reading 14%, and the main thread 44%. No function
  there has 3%. That thread's work goes by the job, and 800 uneven slices leave about 20 pings to each.

## What failed, and what it costs

- The guess was that the sweep's code would shrink. The two loops went, but the cursor and the sharing of memory are larger than they were.
- The survey's first form reused the numbers of the queries that it replaced. Released transcripts hold those, and their test failed.
- A quiet task's fresh reports now wait behind its partner's backlog of bundles, and a busy slice waits for company. A collector's request ends both waits.
- A partner that hangs with jobs under way keeps their memory. If it had all that it could get, another is left with about a fifth.
- While the disks have room, storing still takes the cores before summing does, since [browsers do not retry](sweeps-under-overload.md).
