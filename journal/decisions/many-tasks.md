# Many tasks, costly tasks and long vectors

All runs had 3 + 3 nodes on a virtual Zen 5 that builds and tests kept overloaded. The CPU of one build varied by up to twice
between runs, so decisions rest on counts and on runs side by side.

## Entries for small jobs

**Problem.** 500 tasks of uneven load at 20,000 reports/s make 700 jobs a second. Each cost a `CreateJob`, a `FinishJob` and the Helper's
`Commit`, and an entry costs about the same whatever it holds.

| Entries a second, Leader and Helper | Before | Now |
|---|--:|--:|
| 500 tasks, 20,000/s | 2,139 and 939 | 833 and 259 |
| One task, 20,000/s | 950 and 232 | 814 and 208 |
| One task, 3,000/s | 672 and 75 | 659 and 58 |

About 600 of the Leader's are uploads. In two pairs of runs, the Helper's CPU for 500 tasks fell from 44 to 34 µs and from 53
to 40, and both clusters' from 137 to 113 and from 223 to 204.

- One command, `Several`, carries others unchanged. So no rule of a state machine had to be argued again.
- Gathering the Helper's commits by themselves would save little: 700 a second over 48 pairs of node and shard is two to an
  entry. They ride in the entries that claims make anyway.
- Riding adds up to 250 ms to a job, which would slow a Leader that sends only a few at a time. So a job rides only if it is
  small and its node is answering 32 or more.
- Claims wait 250 ms instead of 150, unless they hold a quarter of the memory for jobs. Small jobs linger 1 s instead of 0.5.

**A wrong guess.** Decoding a job's reports several times looked costly. All decoding together was 0.7% of a bulk profile. The
Leader now decodes twice, and the Helper still does.

## A costly task beside a cheap one

Lanes gave tasks turns at memory, but the verifying threads served jobs in order of arrival, on both sides. Long vectors did not
show this, since storing them saturates a node before verifying does. Count reports did: 72 MB of them is 360,000.

With portable kernels, one verifying thread a node, 150,000 Count reports a second and 1,000 of a short histogram:

| | The cheap task's longest wait, two runs |
|---|--:|
| One queue | 9.8 and 7.6 s |
| At most two jobs a thread for each task | 2.5 and 2.5 s |

In three of those four runs the costly task also stood still for seconds, which fits sends that time out and are repeated. A report
now weighs at least 1 KB in the window. The two runs with that had no stall, but nor had a further one without it.

## Every type

In bulk under DAP-18, at rates that kept about one core busy. A fifth of invalid reports changed no figure by more than an eighth.

| Type | CPU a report | After the changes below |
|---|--:|--:|
| Count | 20 µs | |
| Sum, 8 and 32 bits | 24 and 31 µs | |
| Histogram, 4, 32 and 1,000 | 24, 25 and 184 µs | |
| SumVec of 0..=255, 8 and 1,000 | 28 µs and 1.2 ms | |
| Multihot, 32 and 10,000 | 28 µs and 1.8 ms | |
| Histogram, 10,000 | 1.5 to 1.7 ms, and 630 KB written | 1.3 to 1.4 ms, and 530 KB |
| SumVec, 10,000 | **31 ms** | 10.5 ms |

The worst gap was a job of one 1.3 MB report: it filled one vector lane in eight, and mapped its scratch memory afresh. Jobs of
long reports now end on a whole group of eight. They also hold up to 48, since each job's sum is as long as a report and is written
six times.

## Memory with long vectors

SumVec(1,000) at 3,000/s over 2,048 connections, which was about all that the nodes could take.

| | Largest node, keeping up | Falling behind |
|---|--:|--:|
| A connection buffers 128 KB | 391 MB | 553 and 558 MB |
| 32 KB (chosen; bulk uploads cost the same) | 282 MB | 460 MB |

What remains is mostly budgets that are full together: jobs, bodies, waiting uploads and the logs' tails make 320 MB. Having the
allocator return pages after 1 s instead of 10 saved another 85 MB, but cost 7% more CPU in one run, and was left.
