# DAP-21, two more vector sums, and 100,000 entries

## The version tag is a task's option

Drafts 19 to 21 came within five months, and for time intervals differ only in their tag. So one row of rules serves them
all, and a task may name another tag. Each further row would have needed a release at both operators.

A job has the same layout under 18 and 21. At a URL that names no draft, the operators' comparison of a task would have
passed, and no report would have decrypted. So from 21 on the comparison holds the tag.

The simulator's whole suite ran once with 21 in place of 18. Its failures were tests that name one of 18's error codes,
or the draft itself. The suite stays on 09 and 18, since a third draft would add half to its time.

## The types went straight into the SIMD code

The first plan was a second back end on the `prio` crate. That would have been a second verifier, with its own form of
the Helper's check of joint randomness. L1BoundSum turned out to need ten lines of circuit. Several proofs are a loop
around the query. Only the multi-proof type's XOF is the stock crate's, one lane at a time, since SHA-256 and AES have
instructions of their own.

Microseconds to verify a report as Leader / Helper under DAP-18, from the `prio3` example on a busy machine:

| Type | `prio` | AVX2 | IFMA | IFMA, one report alone |
|---|--:|--:|--:|--:|
| L1BoundSum, 8 bytes | 22 / 30 | 2.5 / 3.2 | 1.0 / 1.2 | 12 / 14 |
| L1BoundSum, 1,000 bytes | 1,202 / 1,591 | 140 / 192 | 70 / 77 | 414 / 518 |
| L1BoundSum, 100,000 bits | 14,604 / 17,631 | 3,726 / 4,100 | 3,467 / 1,830 | 16,143 / 11,890 |
| Three proofs, 8 bytes | 27 / 35 | 6.6 / 10 | 4.4 / 7.7 | 37 / 64 |
| Three proofs, 1,000 bytes | 2,226 / 2,510 | 188 / 223 | 91 / 129 | 701 / 1,017 |
| Three proofs, 100,000 bits | 13,008 / 16,412 | 4,054 / 4,918 | 2,378 / 2,728 | 18,273 / 23,950 |
| Histogram of 100,000 | 17,579 / 23,140 | 2,191 / 2,613 | 1,502 / 1,419 | 8,109 / 9,594 |

A lone report pays for eight lanes, and can be slower than with the stock crate. A job of long reports waits for eight,
so that happens only under light traffic. We tried sending a lone multi-proof report to the portable back end. In three paired runs,
8 bytes took the Leader 14 to 19 µs in place of 30 to 42, against `prio`'s 21 to 31. But a plan's constants fit only one back end,
so its results were wrong, as the differential tests showed. A second plan was not built, since it would still fall short of twice.

The older types cost what they did. In five alternating runs of the `reports` example, the Leader took 3.6 to 5.8 µs for
a histogram of 32 before this and X-Wing, and 3.7 to 5.1 after, in batches of 64. Both medians were 4.2.

## Memory goes to sums, not to reports

We expected the lanes' buffers to be the trouble. But reports of 4 MB were already allowed. What is new is a sum of
1.6 MB for each bucket in each group.

| 720 histograms of 100,000 at 60 a second, three nodes each | Largest Leader node | Largest Helper node |
|---|--:|--:|
| In one bucket | 395 MB | 172 MB |
| Over 144 buckets | 902 MB | 1,058 MB |
| 1,500 over 16 buckets, near the limit below | 668 MB | 692 MB |
| 960 over 20 buckets, at that limit, with 16 shards, at 10 a second | 541 MB | 544 MB |

Anybody can spread reports over all open buckets. Sums on disk would lift the limit, at the price of a second store
beside the checkpoints. Instead such a task is refused, with the three settings that would make it fit. Tasks of up to
10,000 entries are exempt, since they exist already, though short buckets can make them as large.
