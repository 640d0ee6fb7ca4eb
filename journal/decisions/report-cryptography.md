# A report's cryptography, against its floor

The work and the choices are a model's. [The ladder](ladder.md) has X25519, which is three quarters of a short report.

## The problem
In 0.3.0 both aggregators spent 7 µs on a Histogram(32) report's cryptography with IFMA, and 23 with AVX2. Outside X25519,
each part ran at about a third of what its instructions allow. Long vectors were worse on AVX2: 620 µs for a SumVec of 1,000 bytes.

## How it was measured
The machines were shared, and one build's time differed by half within seconds. So the builds before and after each change
were linked into one program, which called them in turns on the same kind of job and took the median of the differences.
That resolves about 0.05 µs on a Histogram(32). Times are for both aggregators together, under DAP-18 unless they say
otherwise. "Zen 5" is a busy machine, on which everything takes a third to a half longer than on a quiet one.

## What each change gained by itself
µs a report. A dash is no change that could be told from noise.

| Change | Histogram(32): IFMA | AVX2 | SumVec(1,000): IFMA | AVX2 |
|---|--:|--:|--:|--:|
| AES-GCM without a stored schedule | 0.28 | 0.55 | 3 | 12 slower † |
| Products of limbs as doubles | - | 1.15 | - | 149 |
| Wires in bands of 16 calls | - | unclear | 5 slower | 47 |
| The same under DAP-09, with the ratio's powers factored out | - | - | 9 | 113 |
| Digits added by doubling | - | - | 9 | 20 |
| Absorbing a block of words at a time | - | - | 6 | 15 |
| One reduction for a job's sum | 0.07 | 0.06 | 1.5 | 0.8 |
| Public-key work for a whole job, decrypting 32 KB at a time, no staging copy | 0.3 | 0.3 | 6 | 2 |
| A shorter path through SHA-256's round, in two steps | 0.16 | - | - | - |
| The processor's SHA-256 in place of AVX2 (on a quiet Zen 3) | | 0.84 | | 2 |
| Keccak's round without pinned words, and no check for a carry in the inner loop | - | unclear | - | 21 |
| Prefetching the third ciphertext ahead (with a cold cache) | 0.09 | 0.09 | | |
| Prio3's buffers kept for the whole job | 0.14 | 0.09 | 4 | 5 |

† On Zen 5 the library uses AVX-512 whatever `SPLITSUM_CPU` says. On a Zen 3 ours is 8 µs faster there, and 0.24 for a Count.

All together, with the ladder's changes but before the last row, as a ratio to 0.3.0:

| Type | Quiet Zen 3, µs | Ratio | Zen 5, AVX2 | Zen 5, IFMA |
|---|--:|--:|--:|--:|
| Count | 26.6 to 22.3 | 0.84 | 0.85 | 0.91 |
| Sum, 32 bits | 33.2 to 26.7 | 0.81 | 0.77 | 0.89 |
| Histogram(32) | 30.6 to 25.0 | 0.82 | 0.83 | 0.89 |
| Histogram(1,000) | 106 to 73 | 0.69 | 0.73 | 0.86 |
| SumVec(8) | 34.2 to 27.2 | 0.79 | 0.77 | 0.88 |
| SumVec(1,000) | 624 to 381 | 0.60 | 0.63 | 0.87 |
| The same under DAP-09 | 617 to 304 | 0.49 | 0.50 | 0.78 |
| SumVec(10,000) | 5,853 to 3,517 | 0.60 | 0.63 | **1.06** |

## The choices
**Our own AES-GCM.** [The first design](hpke.md) turned it down, at 0.2 µs of 35. It is now 0.3 to 0.6 of a much smaller total, and
the gateway and kept connections have the same need. One kernel serves both vector widths, and a processor without vector AES
keeps the library. A prototype had four carry-less products a block. AMD runs one every two cycles, so this has Karatsuba's three.

**Limbs of 51 bits on AVX2.** [The first design](lanes.md) had AVX2 imitate IFMA's 52-bit products, to keep one layout. That takes about
twelve instructions. Five are enough if the low half's offset, 1.5 · 2^52, can be added to the high half's in one double, and
that needs a radix of 2^51. The width is now a constant of the back end, and only the product differs. Limbs of 44 bits that
stay doubles would take four, by a count on paper, but would need a second element type for a tenth of a long report.

**Powers factored out.** Under DAP-09 the weight of call c's element j is r^(c·chunk) · r^j. So r^j can wait until the column
has been added up, which removes the only reduced product from the inner loop. DAP-18 draws a ratio for each call, and nothing factors.

**SHA-256.** The first design guessed that the SHA instructions would gain too little to pay for a third implementation. They
need only replace the compression: 60 lines, for two messages at a time, with the lanes transposed around them. With AVX-512,
sixteen lanes still win. There a round waited for a chain of additions, since each takes two cycles on Zen 5. The first
reordering left the majority on a path of five instructions, and gained half as much. A prototype had gained 0.05 µs there.

## What did not help
| Tried | Result |
|---|---|
| Prefetching the measurement two columns ahead | SumVec(10,000): 6% faster on AVX2, and no change with IFMA. SumVec(1,000): 4 to 5% slower. |
| Bands of 32 calls | No change. |
| Keccak's round in place, a step at a time | SumVec(1,000): 2% faster with IFMA, and 4% slower on AVX2. |
| Transposing digests with vector shuffles instead of scalar moves | No change. Kept, since the SHA instructions need the same code. |

A wrong guess: some runs showed X25519 three to five times slower, in both builds at once, which looked like the old trouble
with the stack's alignment. A sweep of 1,200 stack offsets found nothing. Timing by the thread's own CPU removed it here, and on
the other machine the slow runs came with a busy host.

## What binds it now
`cargo run --release -p splitsum-crypto --example floors` counts the multiplications and the hashes' instructions, and prices
them at this processor's measured rates. It counts no carry, reduction or copy.

| DAP-18 | Zen 3: floor | Measured | Busy Zen 5, IFMA: floor | Measured |
|---|--:|--:|--:|--:|
| Count | 8.9 | 22.0 | 4.1 | 8.5 |
| Histogram(32) | 10.0 | 24.9 | 4.4 | 9.5 |
| SumVec(1,000) | 167 | 375 | 58 | 151 |
| SumVec(10,000) | 1,558 | 3,819 | 539 | 2,480 |

- **Short reports** are X25519, whose products are only three fifths of its operations on AVX2, and under half with IFMA.
- **AES-GCM on a short message** waits for its own key: ten rounds of expansion, and four levels of powers, in a row. That is about
  0.13 µs a share. Setting up several keys together could hide about half of it, and was not built.
- **Long vectors on AVX2** are about two fifths Keccak, at 220 instructions a round against 186, and half field arithmetic.
- **The longest vectors with IFMA** are the widest gap, and got no faster. Eight shares fill 10 MB, and are read four times, since the
  weights follow from a hash of the whole share. A share's time for each element is 1.4 times that of one a tenth as long. Using the
  client's stated parts would save a pass, but would change the Leader's message for a report that misstates them, and a job must be resent unchanged.
