# The links between nodes

## The problem
A report crosses the network between nodes as 3.2 KB, which cost 1.75 to 2 µs against a floor of 0.64 for the kernel's
copies and AES-GCM. Behind `tokio-rustls`, a byte was copied once to be encrypted, and three times when received: from
the read buffer in pieces of 4 KB, out of the deframer, and into the frame. Each record also made two allocations.

## Options
| Option | Why not, or why |
|---|---|
| `rustls`'s unbuffered API | It removes one copy of the three. Records are still encrypted in a fresh buffer and copied out. |
| Kernel TLS | It needs a module that containers often lack, and so a second path. |
| Our own records, on `KernelConnection` | Chosen. No copy to send and one to receive. The wire is unchanged, so 0.3.0's nodes need not know. |
| Decrypting straight into the frame | Without `unsafe` the frame must first be zeroed, which costs about what the copy from the cache does. Not built. |

A prototype had no key updates. A link that carries 1,000 records a second reaches AES-GCM's limit in five hours, and a
peer on `rustls` then sends one, so they are needed. Only `rustls`'s unbuffered connections give up their key schedule,
so the handshake is driven by hand too. It reads one record at a time, which leaves nothing over to hand on.

## What it gains
Two 3 + 3 clusters ran at the same moment on 8 Zen 5 cores, each under its own fleet. The figures are ms of CPU a second
on a node's async thread, and include one small change more: a message is encoded into a buffer that need not grow.

| | Leader, before | After | Helper, before | After |
|---|--:|--:|--:|--:|
| 60,000/s in bulk | 261 | 254 | 81 | 76 |
| The same, started in the other order | 264 | 233 | 76 | 75 |
| 3,000/s, pooled | 120 | 111 | 13.6 | 12.8 |

That is 0.6 and 1.6 µs a report in bulk, in two noisy runs, the first of which showed no gain in the nodes' total. Copying
fell from 4.9% of the profile to 3.8%, but encrypting rose from 1.1% to 1.8%, since it now takes the cache misses that
the copy took. The gain at 3,000/s was a surprise: there the bytes are few, and it is the cold code that was spared.

## What is left
At 120,000 a second in bulk, the async threads spend 23% of their time in the kernel's `send` and `recv`, which includes the
clients' and the other operator's traffic, and 8% in AES-GCM. Page faults were another 19%, which looked like the next
target. But that profile was of a node's first seconds, while its heap grew. After 35 s at 50,000 a second, all threads of
both clusters took about a quarter of a fault for each report. Stopping `jemalloc` from returning its largest buffers at
once (`oversize_threshold:0`) gained nothing: 247 ms a second for a node, against 248. So frames have no pool.
