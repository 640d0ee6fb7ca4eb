# ML-KEM and ECDSA in batches

## The problem
A browser makes a full TLS handshake for each upload. In 0.3.0, ML-KEM and the signature were a quarter of the serving
thread's time, each about ten times its floor, because AWS-LC computes one at a time.

All figures here are from an 8-core Zen 5 virtual machine on a busy host. Its yardstick was 320 to 380 µs, where a quiet one has
under 190, so halve them to compare. Runs in turn differed by a tenth, which hides most of these changes. So three builds
served as the three nodes of one Leader, at 3,000 to 3,500 browsers a second each, and the serving threads were profiled together.

## What each change gains
| µs a browser, in the serving thread | Before | After |
|---|--:|--:|
| ML-KEM in batches | 25.2 | about 5 |
| ECDSA in batches | 22.9 | about 4 |
| AES keys that stay 16 bytes: their own symbols (the thread as a whole gained 5) | 4.5 | 1.8 |
| The same with AWS-LC, expanding a key for each record | 4.5 | 3.8 |
| **The thread, with the first three** | **185** | **133** |

| µs each, alone | AWS-LC | IFMA: 2 | 8 | 32 | AVX2: 2 | 8 | 32 |
|---|--:|--:|--:|--:|--:|--:|--:|
| ML-KEM | 29 | 17.7 | 4.6 | 4.5 | 20 | 8 to 12 | 8 to 12 |
| ECDSA | 26 | 15.9 | 4.8 | 3.2 | 23 | 10.4 | 8.8 |

So two are enough for a batch. The portable back end takes 70 to 90 µs for a signature, and only tests use it.

## How a signature waits
`rustls` asks for a signature in the middle of a call, and the message is not known before. A prototype tried three ways,
on a quiet machine.

| Way | µs saved | |
|---|--:|---|
| Nonces made ahead | 16 to 21 | Rejected. A cloned machine would use one nonce for two messages, and give the key away. |
| Coroutines | 10 to 11 | Needs `unsafe`, and a stack for each. |
| The signer starts the next handshake from inside its call | 11 to 17 | Kept, at most 32 deep. |

The prototype passed raw pointers to its nested calls. Here one scoped thread-local lends a closure, and there is no `unsafe`.
The first prototype also signed with the odd one of k and -k, which the table needs. Every signature verified, and each leaked a
bit of its nonce. That is why the tests compare bytes with the `p256` crate.

## What the tests caught
Each flaw was planted, and these failed:

| Flaw | Caught by | Not by |
|---|---|---|
| An even nonce is negated, behind a branch | The comparison of bytes, the branch tracer and the timing test | Verifying with AWS-LC |
| A nonce ignores the message | The test of what a nonce depends on | |
| All lanes share one ML-KEM message | The test of fresh randomness | Decapsulating with AWS-LC |
| The range check is off by one | The test of every coefficient | |
| The stack is not wiped | Reading it back through `/proc` | |

NIST's ML-KEM-768 encapsulation vectors pass on all three back ends. That was the file of `usnistgov/ACVP-Server` at 65370b8,
as `RustCrypto/KEMs` carries it. Firefox 153 and Chromium 148 got exact totals beside 1,500 other browsers a second.

One wrong guess: the TLS tests made their certificate with `rcgen`'s default, which is P-384. So the new tests of batches passed
without ever reaching the new signer. The one test that must see our own signature failed, and showed it.

## What is left
| µs a browser | Now | Floor on this machine | What binds it |
|---|--:|--:|---|
| The kernel | 63 | 40 to 49, by a bare C server | Thirteen packets, and making and freeing a socket |
| ML-KEM, ECDSA and X25519 | 16 | about 10 | |
| SHA-256 | 14 | about 10 | The latency of one message's rounds |
| AES-GCM | 2 | about 2 | |
| `rustls`, allocation, copying, HTTP and our own bookkeeping | 38 | about 3 | No symbol but `memmove` is over 1.5 |

Only the kernel's floor was measured here. The others are a quiet machine's, doubled. Against the last row, these were tried,
out of 158 µs:

| Tried | µs saved | |
|---|--:|---|
| Prefetching the next connection and its `rustls` state | 1 to 2 | Too little for browsers. The state behind it is out of reach. |
| A `realloc` that only allocates and copies, with a reserved buffer for the answer | about 2 | Not worth an `unsafe` allocator. The prototype gained nothing from other allocators either. |
| Closing without `shutdown` | about 1 | Left alone. |
| HKDF straight on the compression function, with the constant early secret kept | -7 | It saved 1 in hashing, and its short copies cost 8. The prototype's form gained nothing. |

Hashing across handshakes was not tried. Only the hello is known ahead, and that is a fifth of the blocks.

The rest would go only with a handshake of our own, which might save a sixth of a report. That would be a second TLS state machine
on a public port, beside the one that other clients would still need. It was not built.

## The whole system
3 + 3 nodes on 4 cores, DAP-09, in turns with 0.3.0 under one fleet, with every total exact. It includes this release's other gains.

| Browsers a second | 0.3.0, µs a report | Now | p99 above the network, ms |
|---|---|---|---|
| 10,000 | 292, 283, 296 | 190, 205, 201 | 80 to 88, and now 66 to 89 |
| 3,000 | 391, 413, 401 | 293, 288, 269 | 52, and now 53 to 55 |
| 9,000 with AVX2 | 373, 340 | 286, 284 | 103 to 113, and now 77 to 80 |

On two cores that sustain 10,000 a second, 20,000 for ten seconds were stored at 10,500 to 15,000 a second. Of 200,000, 504 were
reset, and latency was normal between 5 and 7 s after the end. 60,000 a second on 8 cores was not tried: this machine would need twelve.

## Finer points, as of format 6

| Part | In a batch | Left to AWS-LC |
|---|---|---|
| X25519MLKEM768, X25519 | The client's keys are read from its hello before `rustls` sees it. | P-256, TLS 1.2, a hello that comes in pieces or is a second one, and lone handshakes |
| The signature | ECDSA with a P-256 certificate, whatever the key exchange | Other certificates, and lone signatures |
| AES-128-GCM | No batch, but a key is expanded only for each record. | Other ciphers, and processors without vector AES |

Each signature's nonce depends on the key, fresh randomness and the message, so a cloned machine does not give its key away.
Signatures equal the `p256` crate's byte for byte, and ML-KEM's ciphertexts equal AWS-LC's. Both kernels wipe their stack, and
tests trace their branches and time them. With `stock_front_end = true`, the DAP port uses none of this.
