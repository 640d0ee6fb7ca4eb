# The cost of a ping, and of its slices

Figures are CPU times of `splitsum bench` on 3 + 3 nodes, at both operators. Every total was exact.

## On a quiet machine

Three runs of each release, in turn, on 32 cores. Up to three loads ran side by side, each on 8 or 12 cores of its own. The build lacked the
fix for starving sweeps, below. `tools/pings/bench.sh` makes like figures.

0.7.0 took 20,000 separate reports a second, or 9,250 from browsers. This release took 3,000 pings, or 2,700.

| For one install's day | 50 reports | One ping | Worst ratio | Target |
|---|--:|--:|--:|--:|
| CPU from browsers, µs | 12,105, 12,935, 12,035 | 659, 636, 641 | 0.054 | 0.1 |
| CPU over HTTP/2, µs | 4,960, 5,610, 5,165 | 471, 489, 472 | 0.095 | 0.25 |

**Slices miss their aim of 1.3 times one task's cost:** they took 1.43, 1.36 and 1.38 times. They ran for 50 s, and the one task for 15 s.
The last two rows ran later, beside other loads, so they compare only with each other.

| 800 uneven slices | µs a ping | Oldest pending, s |
|---|--:|--:|
| As built | 671, 666, 653 | 30, 23, 24 |
| Busy by bytes, and a wait of 4 s, as before | 722, 740, 720 | 9, 8, 9 |
| Busy by rate, and a wait of 4 s | 624, 698, 681 | 8, 13, 8 |
| As built, but a span is read four times and not six | 600, 654, 645 | 22, 24, 22 |

**Single uploads miss their aim of 1.3 times the cost in bulk,** most of all just above the 32 KB that are gathered.

| Entries of a histogram | Singly, µs | In bulk | Ratios |
|--:|--:|--:|--:|
| 1,000, in 0.7.0 | 566, 668, 624 | 356, 376, 361 | 1.59, 1.78, 1.73 |
| 1,000 | 524, 499, 523 | 373, 382, 366 | 1.41, 1.31, 1.43 |
| 2,500 | 1,773, 1,736, 1,797 | 828, 894, 883 | 2.14, 1.94, 2.04 |
| 10,000 | 4,700, 5,175, 5,144 | 3,630, 4,135, 3,838 | 1.29, 1.25, 1.34 |
| 100,000 | 40,083, 38,625, 43,125 | 38,333, 38,667, 43,958 | 1.05, 1.00, 0.98 |

**All other figures are from a machine of 32 cores with a load of 90 to 290,** and are single runs unless several are given. They flatter
the ratios. The fleet often lacked the CPU for 800 slices there, and then sent 1,200 to 1,700 pings a second in place of 3,000.

## Bytes

0.7.0 took 4,000 separate reports a second, and this release 800 pings, for 8 s each.

| For one install's day | 50 reports | One ping | Ratio | Target |
|---|--:|--:|--:|--:|
| Uploaded, B | 60,480 | 18,624 | | 19,000 B |
| Between the operators, B | 44,874 | 2,641 | 0.06 | 0.1 |

## Long uploads

Only uploads of up to 16 KB joined a cycle's batch. A ping has 18 KB, so each had a handler, a key exchange of its own and a short period.

| Option | Why, or why not |
|---|---|
| Double the size that is charged to a connection | A port that is short of memory would narrow its windows only half as far. |
| Gather up to 256 KB | A slow honest client would count as hoarding, and a stranger could hold more outside the budget for bodies. |
| Gather up to 32 KB, and hand over a body that fills its window | Chosen. A port that is short of memory behaves as before. |

At 2,000 a second a ping cost 507, 392 and 556 µs before, and 324, 336 and 380 in alternate runs after. Longer reports keep their handler:

| Entries of a histogram | Singly, µs | In bulk | Ratio |
|--:|--:|--:|--:|
| 1,000 | 328 | 257 | 1.28 |
| 2,500 | 773 | 620 | 1.25 |
| 10,000 | 3,000 | 2,891 | 1.04 |
| 100,000 | 56,518 | 44,023 | 1.28 |

## Slices

The aim is 1.3 times one task's cost. In two pairs of runs side by side, at 1,500 a second for 50 s, 800 uneven slices now cost 519 and 525 µs
a ping, and one task 388 and 404: **1.34 and 1.30 times.** At that rate one task is dear too. At 3,000 a second it has cost 247, so the ratio may
be worse under more load. Before the changes below, a run of 15 s gave 1,063 against 365, much of it each slice's first use.

| Found | Changed |
|---|---|
| A task was busy by its bytes, so 28 pings in a sweep gave it jobs of its own, and 4 in a job kept it so. | Its rate of reports decides. A sweep cuts a task's reports into jobs of 2 MB. |
| The wait took no account of length, though a job's sum and empty lanes grow with it. | Reports wait once for each 4 KB, up to four times: 16 s for these slices. |
| Printing edges to count their digits took about a twentieth of the first 18 s, probably since each slice's first use changed its record. | Whole numbers are not printed. |
| Under overload, busy tasks held all memory for jobs, while sweeps had to leave a quarter free. Quiet tasks' reports then never went, and kept the whole log. | Among many tasks it is the busy ones that leave room, and a lone partner's sweeps take any that is free. The simulator shows the fault and the fix. |

The first two changes, with a wait of 12 s, took a ping from 671 to 625 µs in runs side by side, each slice's first use included. One task cost 247
beside them, at more than twice their rate. Their gains were not measured apart.

The wrong guess was that a job costs 500 µs besides its reports. By the difference from one task it is about three times that. With a wait of 12 s, after the first use, at
1,700 a second, a job held 8.3 pings and a ping cost 466 µs. A profile of that run shows what stands in the way:

| µs a ping, at both operators | 800 slices | What would lower it |
|---|--:|---|
| Verification, of which full groups would take about 55 | 125 | Groups of eight that mix slices. Each lane would need its own key and context. |
| Page faults | 45 | Keeping each job's buffers |
| Reading whole entries again, for each 64 MB of a sweep's jobs | 25 | Sections that can be read and checked alone. At high rates a span is read six times. |
| Copying reports out of their entries | 17 | |

## Groups that mix slices

Tasks of one draft and type differ only in their verify keys, and in the context that begins each hash. Each SIMD lane now has its own of both, so
all such jobs of a bundle are verified as one list. Waiting for fuller jobs was the other way, and had reached its end.

These are CPU times of one thread on a busy machine, for both operators' verification of 112 pings or nearly so, with their key exchanges. They are three runs in turn.

| Pings in a job | Each job in its own groups, µs a ping | Mixed |
|--:|--:|--:|
| 1 | 351, 335, 315 | 52, 50, 50 |
| 3 | 125, 115, 120 | 52, 50, 51 |
| 7 | 61, 61, 59 | 54, 49, 51 |
| 9 | 82, 77, 82 | 57, 50, 62 |
| 112 | 50, 51, 51 | 57, 53, 61 |

The last row runs the same code twice, and so shows the noise. A cluster's cost with this change, and with [reading parts](../decisions/reading-parts.md), has not been measured.

## What remains

A still longer wait would gain little. A sweep holds at most 20,000 pings, or about 25 for each job, and a longer one would be read more often.

## Uploads of 32 to 128 KB

A histogram of 2,500 cost twice as much singly as in bulk. All of the difference was at the Leader, and came with five to six times the syncs. An upload with a
handler of its own gave its entry a period by the number of reports alone, which for a few long ones is the shortest, 4 ms. It now asks for as much
as its connection's rest shows that it can afford, as a gathered one does. Gathering longer bodies stays rejected, for the reasons above.

These are single runs at 600 a second, on a machine with a load of 140 to 170. The two rows ran 20 minutes apart, so compare only their ratios.

| µs a report, and syncs | Over HTTP/2 | Pooled | In bulk | Ratios |
|---|--:|--:|--:|--:|
| Before | 1,015 and 1.10 | 1,038 and 1.28 | 540 and 0.21 | 1.88, 1.92 |
| After | 820 and 0.51 | 838 and 0.50 | 603 and 0.20 | 1.36, 1.39 |

Two runs without the change, between the second row's, cost only 785 and 932. Their nodes were starved: they fell short of the rate, and so wrote few entries anyway.

**That still misses 1.3.** At that rate three nodes write at least 90 entries a second, where bulk writes 12. Fewer would take a wait of over 33 ms.

## Both ratios again, on a quiet machine

Three runs of d936e05b, which has mixed groups, reading parts, [the changes for overload](../decisions/sweeps-under-overload.md) and the wait above. The
machine lacks IFMA, and its host stole much time in the second run. No earlier build ran beside it, so the gains of those changes are not told apart.

| Over HTTP/2 | µs a report | Against | Ratios | At the top of this page |
|---|--:|--:|--:|--:|
| 800 uneven slices, against one task | 546, 711, 615 | 465, 609, 549 | **1.17, 1.17, 1.12** | 1.43, 1.36, 1.38 |
| A histogram of 2,500 singly, against in bulk | 1,192, 1,717, 1,577 | 820, 1,230, 948 | **1.45, 1.40, 1.66** | 2.14, 1.94, 2.04 |

Slices now meet their aim, and single uploads do not. The slices' oldest report waited 21 to 28 s, as before, and `bench` called those runs not sustained.
