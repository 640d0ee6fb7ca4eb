# Prio3 in vector lanes

All figures are from one thread of a 32-core AMD Zen 5 that other builds kept busy (load 20 to 60). Repeated runs
differ by up to half, so only large ratios mean anything.

## The problem
With the `prio` crate, a Histogram(32) report costs 11 µs at the Leader and 14 at the Helper. The budget for everything
that both clusters do with a report is 35 µs. A simulated client paid another 17 to 29 µs.

## Options
| Histogram(32), DAP-18, µs | Leader | Helper | Client |
|---|---|---|---|
| `prio` behind an adapter | 11.2 | 14.2 | 28.9 |
| Our own, one lane | 4.6 | 5.2 | 12.4 |
| Four lanes, AVX2 | 1.6 | 2.1 | 4.7 |
| Eight lanes, IFMA | 0.40 | 0.52 | 1.1 |
| Eight lanes holding one report | 5.2 | 6.3 | 11.8 |

The first is the commit "Verify and make Prio3 reports under both drafts", which `baseline` contains. The lanes
replaced it, and the adapter became the tests' reference. `prio` did not stay as a path for lone reports: one report in
eight lanes verifies faster than `prio` for every type and length that was timed, and about as fast as in one lane. One
path also means that a resent job cannot differ with the size of its batch.

With HPKE, in batches of 64 on IFMA, each aggregator takes about 4 µs and the client 6 to 8.

## Choices inside
- **One limb layout.** Both fields use 52-bit limbs and Montgomery products, with two limbs or three. Shares are never
  converted: the weights carry the Montgomery factor, so a weighted sum comes out plain, with one reduction.
- **No inversion.** A Lagrange weight at the roots of unity is a product of factors `1 + u^(2^i)` that roots share, so
  all the weights take two products each.
- **VDAF-18's missing value.** Its proof leaves out one of the gadget polynomial's values. That the top coefficient is
  zero gives it in one weighted sum. Sum(32 bits) takes 4.9 µs in one lane, against 71 in `prio`.
- **The checksum** hashes a sum's report IDs together, on HPKE's SHA-256 lanes. The library took 59 ns an ID.

## Wrong guesses
- **That long vectors need blocking for the cache.** A wire reads every `chunk_length`-th element of what may be 10 MB.
  The first version summed 16 calls at a time, to read nearly in order. For a SumVec of 10,000 bytes, the Leader took
  544 to 628 µs so, and 473 to 669 in one pass, in three alternating runs. The commit "Sum each wire in one pass"
  removed the bands.
- **That fuzzing would cover unreduced numbers in the Leader's message.** With that check removed, every test passed:
  a damaged element fails the proof anyway. A test now builds a message that is valid except for writing 0 as `p`.

## How it was checked
- 20,000 seeded batches of random types, 190,000 reports, agree with `prio` on all three back ends.
- Removing the check of the Helper's part (R9), the carry in long sums, or the skipping of draws each fails tests.
- A search found a real seed whose stream leaves Field64. Field128 skips one draw in 2^59, so its test plants the words.
- Valgrind's memcheck ran a release build once, with the digits, the client's randomness and the verify key marked
  undefined. On the portable and AVX2 back ends it found no dependent address, and dependent branches only at the
  check for a skipped draw and at the verdicts. Valgrind cannot run AVX-512, and the run left out the additions to the sum.

## What is left
- The prover spends a full product on every butterfly of its transforms. For vectors of 1,000 or more, a client that
  has one report, or only one lane, takes up to twice as long as `prio`: 28 to 57 ms against 18 to 38 for a SumVec of
  10,000 bytes.
- Memory follows the number of lanes, not how many are in use. A process that made and verified the largest reports,
  with the most lopsided chunk lengths, peaked at 261 MB.

## Finer points, as of format 6

A thread that verifies holds only the shares that it is working on, whatever the size of the job. That is 32 MB for
eight of the largest reports. A `chunk_length` far from the default can take several times that.
