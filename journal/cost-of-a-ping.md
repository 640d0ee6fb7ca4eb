# The cost of a ping, and of its slices

**All figures are from a machine of 32 cores with a load of 90 to 290.** They are CPU times of `splitsum bench` on 3 + 3 nodes, and single
runs unless several are given. Every total was exact. None has been confirmed on a quiet machine, where `tools/pings/bench.sh` makes the
first table. The fleet often lacked the CPU for 800 slices, and then sent 1,200 to 1,700 pings a second in place of 3,000.

## Against separate reports

0.7.0 took 4,000 separate reports a second, and this release 800 pings, for 8 s each. Both rates are low, which raises both costs.

| For one install's day | 50 reports | One ping | Ratio | Target |
|---|--:|--:|--:|--:|
| Uploaded, B | 60,480 | 18,624 | | 19,000 B |
| CPU from browsers, µs | 16,984 | 839 | 0.05 | 0.1 |
| CPU over HTTP/2, µs | 9,313 | 628 | 0.07 | 0.25 |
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

A still longer wait would gain little. A sweep holds at most 20,000 pings, or about 25 for each job, and a longer one would be read more often.
