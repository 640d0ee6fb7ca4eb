# One Prio3 type for many metrics

**The problem.** An install that reports fifty metrics sent fifty reports a day. In a bench of 3 + 3 nodes that was 60 KB
of uploads, 23 KB between the operators and 4.4 ms of the Leader's CPU. Proofs were a small part of it. Most went on what
every report pays: two encryptions, an ID to remember, and a place in each log. The targets for one report were 19 KB and
1.8 KB. [The reference](../../docs/reference/ping-vdaf.md) specifies the result.

## The circuit

| Option | Upload | Verdict |
|---|--:|---|
| One SumVec of bits | | Unsound for histograms: a client could set all 32 buckets |
| A composite in Field128, one proof | 30,984 B | Over the target |
| A composite in Field64, two proofs | | Its error is 2^−113, and the VDAF draft forbids it with joint randomness |
| **A composite in Field64, three proofs** | 18,624 B | Chosen. Its error is 2^−170, against 2^−121 for Field128 with one proof |

The size for Field128 came from a prototype, and the errors are from the reference's formula.

The bits of all metrics go through SumVec's one gadget, so the vector prover did not change, and the verifier gained only
linear checks. Each histogram's sum is its own output, which costs one element of query randomness and no bytes. One sum
over all histograms would let two buckets in one cancel none in another.

An optional counter needs "absent implies zero". A product with the `present` bit would need a second kind of gadget call.
A slack keeps the check linear, for 5 more digits, or 8 with eight labels. With all 30 counters optional, the ping has
20,328 B and sends 1,854 B between the operators, so **that ping misses both targets.**

## The chunk length

| Chunk | Upload | Verifier share | IFMA, Leader / Helper, µs | AVX2, µs | `prio`'s verifier, Leader, µs |
|--:|--:|--:|--:|--:|--:|
| 57, the shortest proof | 18,480 B | 2,816 B | 16–21 / 19–25 | 43–51 / 50–57 | 278–384 |
| **28** | 18,624 B | 1,424 B | 21–24 / 19–27 | 50–59 / 59–94 | 487–639 |
| 14 | 21,024 B | 752 B | 19–23 / 21–26 | 56–82 / 80–107 | 1,420–1,457 |

Sizes are computed. Times are the ranges of three runs of the `prio3` example, on a machine with a load of about 25 on 32
cores, so differences of a few µs mean little. The rule is now the least `PROOF_LEN + VERIFIER_LEN`, which gives 28 here
without a constant that is tuned to this ping. Both ways, 1,710 B pass between the operators.

Fifty separate proofs cost about 1 µs each with IFMA, so the composite halves that work at most. Its gain is elsewhere.
A ping that is alone in its job costs 130 to 200 µs, since seven lanes idle. That was left as it is.

The client's prover is `prio`'s, with the circuit as a type of its own: 0.7 to 1.1 ms natively. In WebAssembly under Node,
a whole report with its encryption took 4.8 to 5.8 ms, and the first took 37 ms. The server's code accepted 100 such
reports, made in a throw-away test.

## A cheaper range check

Each digit's weight in each proof is the last one's times its call's ratio. That product and the two that use it were about 49 vector operations, 5,220 times a
ping, in three loops of which two waited on their own sums. The ratio is now also kept divided by a limb's base, so its product takes one step of
Montgomery's reduction and not two. Field64 skips a half-product that is always zero, and one loop does all three: about 31 operations.

| µs a report, before → after | Leader, IFMA | Helper, IFMA | Leader, AVX2 | Helper, AVX2 |
|---|--:|--:|--:|--:|
| The reference ping | 16.9 → 13.2 | 19.3 → 15.7 | 60.7 → 58.2 | 68.9 → 67.5 |
| Histogram(1,000) | 11.7 → 10.5 | 14.2 → 13.1 | 25.1 → 24.8 | 33.0 → 32.3 |
| Histogram(32) | 0.85 → 0.88 | 1.08 → 1.11 | 2.38 → 2.45 | 3.13 → 3.19 |

These are medians of 300 turns in one process, on a busy Emerald Rapids. The three changes were not timed apart. Six columns do not repay
the ratio's preparation, so short reports lose 0.03 µs. One ratio for all calls, as in VDAF-08, would remove the product altogether. That
changes the type and its error, for about 2 µs an operator, and was left.

## Noise

One scale for all totals, from the summed sensitivity of 34,465, puts a deviation of 68,930 on every bucket at epsilon 1.
A share of epsilon for each metric gives 200 a bucket, 25,500 a counter and 204,000 a labelled counter.

For an optional counter, one scale for the whole metric would put 25,600 on its presence count too. The mean is the sum
over that count, so its error would be mostly the count's. The presence count therefore gets the share of one more entry,
as a mean's count with `by` does: 200, while the sum's deviation doubles to 51,000.

The weights are in the layout, although the VDAF does not use them. That puts them in the task's ID and in every report's
associated data with no further code. Every scale enters the noise's seed. Other types keep their seed byte for byte, since
a second sample for a batch that was released would weaken it.

The weights brought a new fault. A weight of 1 beside one of 65,535 can make a
counter's noise wider than the field, and then no batch could be read. Such a task is refused.

## Types

A layout has no fixed size, so `Vdaf` and `Shape` are no longer `Copy`. Leaking each layout would have kept them so, but a
partner or a task file could then fill a node's memory. A layout is an `Arc` that only a checked constructor makes. It is
stored in the bytes that are hashed, so there is one parser, which is fuzzed.

## What the tests showed

- The reference on `prio` takes only the list of parts, and builds its checks as a matrix. Portable code, AVX2 and IFMA
  match it byte for byte on random layouts and damaged reports.
- An honest proof of an invalid measurement tests only the circuit. So the tests also forge proofs that make the circuit
  give zero, assert that it does, and see the test point reject them.
- All 4,096 bit strings of a layout of four parts were tried, and just the valid ones passed.
- Six faults were put in on purpose, and each failed at least one test: one sum for all histograms, no check of the bits,
  no sum checks, only the first scale in the seed, no R9, and an offset that forgets the absent buckets.
- The prototype took every ping to be open to false joint randomness. That needs a valid measurement with every digit set,
  and neither a histogram nor an optional counter has one. The Helper makes its check for every ping all the same.
- The prototype had missed offsets. A ping of all zeros is invalid, so the Leader's valid test report sets each absent
  bucket, and the offset that cancels that report must take those off again.

A model wrote the argument for soundness. No cryptographer has checked it.
