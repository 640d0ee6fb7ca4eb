# One lane trait for three processors

Figures are from a shared AMD Zen 5 machine and Rust 1.95, for batches of 256. The AVX2 figures are that processor
running the AVX2 back end; an older processor will be slower.

## The problem
Cryptography was 140 µs of a report's cost with stock libraries, and prototypes with one report in each AVX-512 lane did
it in 8. The product must also run without AVX-512, from one binary, without three copies of every kernel.

## What was chosen
Kernels are generic over `Lanes`. The three vector types are private, and only `Backend::run` names them, after checking
the processor. So holding a vector proves that its instructions exist, and `unsafe` stays in two files.

Every back end offers IFMA's 52-bit products, bit for bit. AVX2 makes them from two fused multiply-adds and a
correction, since changing the rounding mode is undefined behaviour in Rust. A limb width for each back end would have
doubled the proof check's field code, which is a small share of the time. X25519 is most of the time, so it
has products of its own for AVX2.

| X25519 on AVX2 | µs |
|---|---|
| The library, one at a time | 18 |
| Five 51-bit limbs with FMA (commit 7753c0b) | 17.2 |
| Ten 25½-bit limbs with the 32-bit multiplier (chosen at first) | 11.5 |

## What went wrong on the way
The first ten-limb ladder took 40 µs, twice the library's time. Neither cause was in the arithmetic.

| Step | µs | What the disassembly showed |
|---|---|---|
| `_mm256_mul_epu32` | 40 | 1,580 multiplications in a ladder step that needs about 810: the compiler had widened many to 64 bits |
| The same instruction as inline assembly | 14.6 | spills to a frame that was not aligned |
| One aligned local in each outlined function | 11.7 | |

With unaligned spills, the time seemed to depend on where the stack lay: one variant took 48 µs with nearly the same
instructions. These did not help, and were dropped:
- Hiding the operands behind empty assembly, so that loads could fold into the multiplication: 16 µs at best, against 14.6.
- Summing column by column instead of row by row: 16 against 14.6.
- Multiplying and adding in one assembly block, to shorten lifetimes: 11.7 to 12.0, against 11.7.

## Back to five limbs
The FMA ladder above lost because it imitated IFMA bit for bit: every product converted its factors, and corrected its
halves. Done natively it takes five instructions a product. Factors stay doubles, limbs are signed so that rounding to
nearest needs no correction, and the constants in the results' bits are subtracted once a column. A product of two numbers
is then 125 instructions against about 205, and half as many limbs have to fit in sixteen registers.

On a Zen 4, in batches of 256, best of 0.1 s, each timed in turn with the ten limbs:

| X25519 on AVX2 | µs | Instructions a ladder step, and stores among them |
|---|--:|--:|
| Ten limbs (as in 926003d) | 12.6 | 3,010 and 497 |
| Five doubles, with a constant's function left as a call | 14.9 | 3,042 and 418 |
| That function inlined | 10.7 | 2,419 and 354 |
| Each partial sum pinned with empty assembly, and ×19 by shifts | 9.8 | 2,329 and 315 |
| The same, column by column | 10.2 | 2,324 and 313 |
| Row by row, with each product's first operand pinned too (chosen) | 9.2 | 2,272 and 251 |

Reordering the ladder's step by hand gave 9.1, which is not worth a step that no longer reads like the RFC's. The second
layout is gone, so the field's types lost a parameter. IFMA stays at 4.8 µs there: its step has 441 multiplications in 980
instructions, and that processor does one a cycle. Doing its ×19 by shifts too made it 5.05. No Intel processor was timed.
