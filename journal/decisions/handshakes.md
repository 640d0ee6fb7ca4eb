# Cheaper handshakes

## The problem
A browser opens a connection for each upload. A stock `rustls` connection costs about 95 µs over loopback, and the target
for everything else about a report is 35.

All figures are the server's CPU time in µs, on a shared AMD Zen 5 virtual machine with two to four runnable threads a core.
The same code there takes 70 or 100 µs according to its neighbours, so variants ran interleaved, a few handshakes at a time.

## Certificates, key exchanges, suites and tickets
In memory, with one request and one reply: the 5th percentile of 300 rounds. Each row changes one thing from the first.
The program is in the commit "Time handshakes by certificate, key exchange, HKDF and resumption".

| | µs | Decision |
|---|---|---|
| P-256 certificate, X25519MLKEM768, AES-128-GCM with SHA-256 | 69 | the default |
| Ed25519 certificate | 63 | no: browsers refuse it |
| P-384 certificate | 123 | no, though `rcgen` makes these unless told otherwise |
| RSA-2048 certificate | 279 | served; the manual advises against it |
| X25519 | 53 | only for clients without the hybrid |
| P-256 key exchange | 68 | kept, as TLS 1.3 requires it |
| P-384 key exchange | 175 | removed |
| A client that offers X25519, P-256 and P-384, against the stock groups | 176 | now 53 |
| AES-256-GCM with SHA-384 | 90 | only for clients without AES-128 |
| ChaCha20-Poly1305 | 70 | |
| A full handshake that issues one ticket | 73 | |
| Resumed, with a new ticket | 63 | no setting for it |

**P-384 was a trap.** `rustls` ranks it above X25519 whatever order the provider gives. So each client without the hybrid
was sent a HelloRetryRequest, and paid a round trip for the dearest exchange. Leaving the group out is the only remedy.

**Resumption saves 6 µs.** I expected half. A resumed handshake still does the key exchange, and skips only a P-256
signature. It also costs 4 µs on each visit that is never resumed, links an install's uploads, and would need a ticket key
shared and rotated across nodes. It would pay with an RSA certificate (61 against 279), but so does changing the certificate.

## Where a handshake goes
By `perf`, on the first row: X25519 44% (agreement 33, key 11), HKDF 13%, ECDSA 7%, ML-KEM 6%, and the allocator about 4%.
The handshake makes no system call for randomness, and the certificate's key is parsed once. I had expected ML-KEM and the
signature to matter. They do not.

`aws-lc-rs` repeats HKDF's extraction for every expansion, which looked like easy waste. Three replacements, in the same commit:

| HKDF | 5th percentile | Median |
|---|---|---|
| Stock | 67.5 | 94.1 |
| Extract once | 67.1 | 92.9 |
| Over `aws-lc-rs`'s HMAC | 68.0 | 94.3 |
| Over the `hmac` and `sha2` crates | 65.5 | 89.4 |

The best saves 3 to 5%, for a cipher suite of our own and a second SHA-256 in the handshake. None was kept.

## X25519 in batches
`rustls` asks for an agreement in the middle of a call that cannot wait. So the server looks into each ClientHello first, and agrees
for all that are waiting. (Here that was a queue which tasks yielded to. It is now part of [a turn](serving-in-turns.md).) The provider uses the result only if
`rustls` asks about that very key, and otherwise agrees alone, so a wrong forecast costs time and nothing else.

Whole connections over loopback, on one thread, with a set number of hellos waiting: the 10th percentile of 60 rounds, with IFMA.

| Hellos waiting | Stock | Pool of keys | Pool and batch | **Batch** |
|---|---|---|---|---|
| 1 | 121 | 121 | 118 | 126 |
| 2 | 96 | 95 | 85 | 90 |
| 4 | 95 | 93 | 79 | 81 |
| 8 | 90 | 88 | 72 | 72 |
| 32 | 90 | 87 | 71 | 71 |

The machine was busier during the first row; compare along rows only.

- **A pool of single-use keys** ("Batch the X25519 of simultaneous handshakes, and prefer cheap suites") gains almost nothing alone.
  The library cannot take a key without computing its public half again, and one agreement in a whole vector costs about
  what the library's key and agreement do. Beside batching it saved 2 to 8 µs in batches of up to four. It was removed: it
  kept private keys waiting in memory, and needed an expiry and a special case.
- **Batching** saves a fifth once eight are waiting, and costs a lone handshake 2 to 5 µs for the peek and the yield. At 500
  independent arrivals a second the mean batch was 1.1; a server short of CPU made batches of 11. So it raises the rate at
  which a node saturates, and does nothing for an idle one.
- **Without IFMA** it is about even. With AVX2, batches of eight or more ran from 12 µs better to 4 worse, in two runs.
- **Waiting for the next millisecond** to fill a batch made batches of 1.5 at 500 a second, and cost 13 and 57 µs more in two runs.
- **`TCP_DEFER_ACCEPT`** should save a wake-up. Its effect was below the noise, and it needs `unsafe` or another crate.

## Not tried
One agreement spread across lanes would help the lone handshake, but the lane layer has no shuffles. ECDSA's nonce points
could be made in batches, for at most 5 µs, by writing a signer of our own.
