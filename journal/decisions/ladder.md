# The X25519 ladder, again

The work and the choices are a model's. Times are µs for one ladder, the best of 2,000 calls, with every variant timed in turns
in one process. Zen 3 was a quiet machine at 3.2 GHz, and Zen 5 a busy one at about 3.3.

## The problem
Two ladders are three quarters of a short report's cryptography. In 0.3.0 a step took 2,350 instructions and about 550 cycles on
AVX2, and 980 and 290 with IFMA, where the multipliers alone would allow about 190. Three rewrites in a prototype had reached 273 at best.

## Fewer multiplications: no
These were counted on paper, with a squaring as 0.65 of a multiplication. The ladder costs 7.6 a bit.

| Idea | Why not |
|---|---|
| Edwards form with windows | 7.7 a bit, and a square root for each point besides, which cannot be shared |
| An addition chain made for the fixed private key | No fewer products, and the sequence would show the key |
| Affine points with a shared inversion | The three products that sharing costs are more than it saves |
| Squarings in place of the doubling's two products | 354 instructions against 348 |
| Skipping the additions of the first step and the last three | Under 1%, for a second loop |

## AVX2: fewer instructions
0.3.0 took five instructions for a product of limbs, added the halves as integers, and converted them back to doubles to carry.
Now the fused multiply-add that rounds a product also adds it to its column, which makes four, and everything stays a double.
The fold by 19 and the carry become one step, in which an estimate chooses the carry. A step has 1,280 operations where it had 1,555.

The bounds are tight. Only three products fit the range in which doubles are 2^51 apart, so the long columns take two chains,
which start from opposite constants. The middle column could pass 2^53 by a hair, so it is folded as 20u − u.

| Variant | Zen 3 | Zen 5 |
|---|--:|--:|
| 0.3.0 | 10.6 | 10.2 to 10.8 |
| Its integers, with results pinned and a one-instruction select | 10.1 | 9.8 |
| The same, with the step reordered | 9.7 | 9.4 |
| Doubles throughout, in the RFC's order, by columns | 10.1 | 9.1 |
| The same by rows | 10.4 | 9.1 |
| Doubles by columns, with each fold put off until the next product has begun (**chosen**) | 9.5 | 8.9 |
| The same by rows | 9.4 | 8.8 |
| The chosen one, with products as called functions | not timed quietly | 9.2 |
| Generated assembly for the chosen one | 8.7 | 8.2 |
| Generated assembly for the integers | 9.05 | 8.8 |

The wrong guess was that a fifth fewer operations would take a fifth less time. At first it gained almost nothing on Zen 3: the
fold is a chain of 21 cycles behind a product's own 14, and the processor cannot look far enough ahead to fill that. So a
script generated the step as assembly in 300 orders, each of which kept dependent operations apart, and timed them all. The best
order was the same on both processors, and is the one in the source.

Also tried, and slower: one factor read from memory at each use (9 to 13%, since loads then bind), chains that are not pinned (14%), and the
ladder's state kept in memory (2%). Interleaving operations instruction by instruction only added spills, with sixteen registers.

Generated assembly would gain another 7 to 9%. It was not taken: it would be 1,900 lines that nobody can read, with a generator,
beside the Rust that the tables and the inversion still need.

**Not timed: Intel without IFMA.** Skylake has two ports for doubles and three for integers, and `llvm-mca`'s model of it put doubles
5% behind 0.3.0. Rows were left aside for columns, whose code is plainer.

## IFMA
No order of the same instructions went below 270 cycles, in generated assembly either. With the core's other thread busy, the time
follows the number of instructions and nothing else.

| Variant | Zen 5 | With the other thread busy |
|---|--:|--:|
| The new order | 2.65 | 3.44 |
| Two upper columns used as their lower ones' starting values, and no zeroed register in the small product | 2.61 | 3.36 |
| Each product pinned | 2.47 | 3.52 |
| Both (**chosen**) | 2.47 | 3.41 |

Sharing an inversion among 64 vectors instead of 16 saved about 0.03 µs with IFMA, and 0.1 on AVX2.

## What binds it
On AVX2, 1,280 operations on four ports are 320 cycles, and a step takes about 480 on Zen 3. A random mix of independent multiply-adds and
additions already loses 13% there, and the rest is latency and 850 moves, loads and stores. With IFMA, about 800 operations are 200 cycles,
against about 255. What is left on paper there is 4%: multiples of x₁ made ahead, and the subtraction's offset put into the products.

## A third try
In running nodes with IFMA, two ladders take 5.5 µs of a report's 8.2 on a quieter machine (0.5.0, whose ladder is the same), and 7.2 of 11.0 on a busy one, in bulk. So what
separates a node from the timings above is mostly the busy machine, and not empty lanes or cold caches. Of the other 3.8, SHA-256 and BLAKE3
take 0.75, AES-GCM 0.7, Keccak 0.65, the proof's field 0.5, inversions 0.2, and moving and decoding 1.0.

None of these was kept. Times are medians over the chosen ladder's, on Zen 5.

| Variant | Quieter | Busy |
|---|--:|--:|
| IFMA: limbs of 52 bits, which need no doubling and no masks (949 instructions for 1,016), in the best of ten orders | 1.02 | 0.95 |
| Two vectors interleaved, with 51 bits and with 52 | | 1.16, 1.12 |
| Multiples of x₁ made ahead | 1.01 | |
| The same without the subtraction's offset, as a bound | 1.00 | |
| AVX2: limbs scaled so that one `vroundpd` finds a carry (2,010 instructions for 2,120); not timed on Zen 3 or Intel | 0.98 | 0.98 |

**Fixed points did gain.** A window of six bits, less 31.5, is half of an odd number. So a row needs 32 multiples, no zero and no carry, and the permutes
that ECDSA uses read it. That is 42 additions for 64: 0.64 of the time with IFMA (0.50 µs) and 0.70 with AVX2 (1.8 µs), for 129 KB a table instead of 48.
It makes each TLS key share, and all four products of a fleet's report, which fell from 4.8 µs to 3.3 in a profile.

## Limbs of 52 bits, on Intel
The third try had judged them on Zen 5 alone. Intel's server cores run two 512-bit operations a cycle of any kind, so there only the count
matters, and that machine's ladders were two fifths of a report's CPU in bulk. The compiler had also turned each fold's shifts and
additions into `vpmullq`, 45 times a step, which is probably three operations there.

The multiplier ignores a limb's top 12 bits. So with 52-bit limbs a carry needs no mask, and a product no doubling. The offset that
a subtraction needs is the value that a product's columns start from, and the multiples of x₁ are made ahead.

| One ladder on a busy Emerald Rapids, in turns in one process | Instructions a step | Best, µs | Median of 1,000 |
|---|--:|--:|--:|
| 51 bits | 997 | 5.62 | 7.60 |
| 52 bits (**chosen**) | 916 | 5.19 | 6.55 |

A prototype of it gave 0.95 of all CPU in bulk, in two pairs. **It was not timed on Zen 5,** where the third try's form lost 2% on a quiet core and
gained 5% on a busy one. The tables and the inversion keep 51 bits, whose code they share with AVX2.

About 720 of a step's instructions need one of the two ports, and 498 of those multiply. These were counted on paper and not built:

| Idea | Why not |
|---|---|
| x₂ and z₂ from one product and two squares, which spares a carry | 207 operations for 181 |
| The top limbs multiplied by 19 and 32 beforehand, which spares a column | One operation a product |
| A ninth ladder in the scalar ports | At most a tenth, and nothing while the core's other thread is busy |

## How it is checked
Each form of the field is compared with big integers at its bounds, with limbs chosen so that their products round off nearly half a limb. The
ladder is compared with AWS-LC on edge points and on 10,000 seeded batches. The branch tracer now runs on AVX2 too.
