# HPKE in batches

Later work replaced several of these choices: see [a report's cryptography](report-cryptography.md).

## The problem
Each side opens one share for each report. That took 20 µs with `aws-lc-rs`, 18 of them in X25519, out of 35 µs for the
whole product. The load generator seals two shares a report, at 25 µs each.

## Results
µs an item, for 1 KB messages, on a shared AMD Zen 5 machine: the best of five runs of
`cargo run --release -p splitsum-crypto --example hpke_speed`.

| Back end | Batch | Open | Seal | Agree | Generate a key |
|---|---|---|---|---|---|
| Library | any | 20 | 25 | 18 | 5.2 |
| AVX2 | 3 | 19.7 | 14.6 | 16.5 | 5.8 |
| AVX2 | 8 | 13.2 | 8.7 | 12.0 | 3.7 |
| AVX2 | 256 | 12.8 | 7.5 | 11.5 | 3.2 |
| IFMA | 2 | 13.6 | 11.1 | 10.5 | 4.1 |
| IFMA | 8 | 3.7 | 3.1 | 2.7 | 1.1 |
| IFMA | 256 | 3.1 | 2.0 | 2.4 | 0.7 |

A vector costs the same however full it is. So a batch of one, or of two on AVX2, goes to the library, and nothing
waits for lanes to fill.

## The choices
**Opening uses a ladder in each lane,** since every sender's point is new. Sixteen vectors share one inversion. A
low-order point gives a zero denominator, which would wipe out its neighbours' inverses, so it is replaced by one under a
mask. With IFMA, products stay uncarried through the addition that follows, which saves a carry for most of them.
[lanes.md](lanes.md) has the AVX2 story.

**Sealing uses tables** for the base point and for the recipient's key: 0.7 µs a multiplication against the ladder's 2.4.
A table takes 0.4 ms to build, so it is built for the first batch that uses vectors, and `Recipient` keeps it. A key on
the curve's twist has no table, and takes the ladder.

**The key schedule runs in lanes.** It is 19 SHA-256 compressions on messages of one shape.

| Key schedule | µs |
|---|---|
| The library, with SHA-NI (kept for the smallest batches) | 1.4 |
| AVX2, 8 messages at once | 0.9 |
| AVX-512, 16 messages at once | 0.3 |

These three were timed together while the machine was busy. SHA-NI code of our own was not built: it would be a third
implementation, for a gain of well under 1 µs on AVX2 alone.

The same code hashes report IDs for the checksum: 20 ns each with AVX-512, against the library's 55. AVX2 took 48, which
is too close to matter, so it keeps the library.

**AES-GCM stays in the library.** Opening 1 KB under a fresh key takes 0.27 µs, and opening nothing takes 0.18. So the
cheapest possible set-up would save under 0.2 µs of 35, which does not pay for a cipher of our own.

## How it is checked
- Every back end is compared with `aws-lc-rs` and the `hpke` crate on seeded random, damaged and edge input.
- Random input never reaches a limb's bound, so the field is also compared with big integers at those bounds. Shrinking
  the multiple of p that subtraction adds, from 2^11 to 2^9, fails that test and no other.
- Once, with the scalars marked undefined, Valgrind found no branch or address that depends on them in the ladder, the
  tables or the key schedule on AVX2, nor in the portable kernels. It did report a branch planted on the result.
  Valgrind cannot run AVX-512, so that back end was not checked in this way.

Keys, shared secrets and plaintexts on the heap are wiped. Copies in registers and on the stack are not.
