# A node holds what its groups know of a task once

**Problem.** Among 100,000 tasks under uneven load, a node took 1.5 GB after three rounds, and gained 60 to 130 MB with each. The
target is 1 GB, and flat. Two readings of the code had blamed control's history, and then the sums of short buckets.

## Where it was

jemalloc's heap profile of a Leader's node that does not lead control, with 25,000 tasks and 75,000 reports a round. It was built with
`--features tikv-jemallocator/profiling`, and run with `_RJEM_MALLOC_CONF=prof:true,lg_prof_sample:16,lg_prof_interval:27`.

| Live MB | Launched | Round 4 | Gain a round |
|---|--:|--:|--:|
| Each group's entry for each task | 63 | 68 | |
| Their copies of the closed buckets | 0 | 14 | 3.9 |
| The tasks' records, in control and in the cache | 45 | 53 | |
| Accounts, and a tree of them for each task | 0 | 13 | 2.4 |
| Sizes, likewise | 0 | 12 | 1.9 |
| **The sums themselves** | 0 | 7 | 1.1 |
| Cohorts of IDs | 0 | 5 | 0.7 |
| All of the heap | 155 | 298 | |

**Both guesses were wrong.** The sums were a ninth of the growth. Most was the same fact held many times, and trees whose first
node has room for eleven entries and held one.

## What changed

None changes a stored layout. Each gain is that of its own allocation sites, in one profile of each build, so no change was built alone.

| Live MB of that node, after round 4 | Before | After |
|---|--:|--:|
| Equal `Closed` are in a process once, and a group's entry is a pointer | 83 | 22 |
| One tree for all of a group's accounts | 13 | 7 |
| The same for sizes | 12 | 2 |
| Control and the cache share each record. After the launch, that is 45 against 22. | 55 | 32 |
| All of the heap | 298 | 192 |

A verifier also no longer keeps the version of its task's record that it was made from. That is part of the fourth row, and the profile
cannot tell it apart.

| Option | Why not |
|---|---|
| Share within a group alone | Tasks have equal `Closed` only while their histories are equal. Groups always do. |
| Sorted lists for each task's accounts | Junk can fill millions of one task's buckets, and each insertion would move them all. |
| Short accounts on disk | It is the only way to be flat. Expiries and resets would have to work without reading them, which needs new stored state. |

Sharing has a cost for tests: a table that is loaded beside its original gets the original's rows, so it would hide a field that is not stored.

## Figures

Resident MB, in three alternating runs on 8 cores of an AMD EPYC. Half of the runs were disturbed by their host. The command was
`tools/tasks/bench.py launch report rounds --tasks 30000 --rate 10000 --seconds 8 --rounds 4`.

| 30,000 tasks | af4be0d8 | With these changes |
|---|---|---|
| The largest node, launched | 260, 261, 255 | 178, 167, 167 |
| After round 4 | 608, 624, 574 | 488, 451, 469 |
| The Helper's largest then | 421, 424, 414 | 306, 308, 321 |
| A report among all tasks, µs | 212, 198, 198 | 204, **259**, 205 |
| Among five of them | 132, 110, 144 | 98, 96, 122 |

So a report is no cheaper among many tasks, and costs 1.7 to 2.7 times one among five. The target is 1.4.

## What stands in the way

**The target is missed.** One run of 24 rounds with 25,000 tasks, on a busy Xeon, gave these resident MB. 100,000 were not run.
Four times as much, but for an idle node's 55 MB, is 1.3 to 2.2 GB.

| Round | 0 | 4 | 14 | 24 |
|---|--:|--:|--:|--:|
| Control's leader | 162 | 415 | 521 | 583 |
| The Leader's largest other | 144 | 279 | 380 | 443 |
| The Helper's largest | 140 | 263 | 334 | 419 |

From round 4 to 24, the heap of a Leader's node gained 152 MB:

| MB | For | It ends |
|--:|---|---|
| 62 | The accounts, sums and sizes of buckets that are too short to collect | when they expire, by default after 90 days |
| 25 | Collection jobs. From its 17th on, a task's are a table and no longer a list. | at each task's share of the old jobs |
| 23 | Shards' entries, which hold the closed buckets and the cohorts of collected IDs | when the IDs expire, or the gaps are bits |
| 9 | Cohorts of uncollected IDs | when those expire |

Control's leader also takes about 60 MB for the watchers and censuses of a round of 6,000 batches.
