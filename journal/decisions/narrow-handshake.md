# A narrow handshake for browsers

**The problem.** A browser costs three times what a pooled report does, and eight cores take about 35,000 a second, against a peak of 60,000. In a profile of
the serving threads, the kernel took 47%, the batched arithmetic about 32%, and `rustls`, its key schedule and its allocations much of the rest.

| Option | Verdict |
|---|---|
| The key schedule in batches, behind `rustls`'s provider | Not built. All of its hashing is 5% of those threads, and each of twenty calls would need the signer's nesting. |
| Fewer system calls | Not built. The profile is flat, and mostly cache misses on sockets. Closing without `shutdown` would let a reset drop the reply. |
| A handshake of our own, with its key schedule in SIMD | A prototype took 0.83 of the CPU, with no alerts, key updates, compression or wiping. |
| The same from the `hmac` crate, and the record layer that kept connections use | Built, as `narrow_handshake`. It needs no new primitive. |

It only ever accepts. A hello that is split, resumes, repeats an extension or lacks one of its choices goes to `rustls`, which also words every refusal.
It does not look inside extensions that it ignores, such as the server's name.

## Figures
Both settings ran at the same moment, at 6,000 browsers a second, each on four cores of a busy Zen 5 that they shared with their fleet. Every total was exact.

| CPU a report, µs | | | | |
|---|--:|--:|--:|--:|
| `rustls` | 252 | 240 | 237 | 228 |
| Narrow | 215 | 208 | 217 | 205 |

So it gains 0.88 by itself, and **the aims of 0.65, and of 60,000 a second on eight cores, are missed.** It is off by default, since it is a second TLS state machine
on a public port, which only models have read.

Chromium and Firefox both get it. A test that damages hellos and asks `rustls` found one mistake before it landed: the top byte of a hello's length was dropped.

A second model read it against RFC 8446, and found no fault. It is stricter than the RFC in one place, where it refuses a second ChangeCipherSpec. Its keys
match RFC 8448's. The `handshake` fuzzer found nothing in three million runs, and the browsers' drill kept all five promises with the setting on.

The product gained about 650 lines and lost 30.
