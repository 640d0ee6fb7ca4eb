# Pacing the front door

**Problem.** At 3,000 browsers a second a report cost 530 µs, with seven wake-ups. Each of a node's eight serving threads woke
every 1 or 2 ms for a socket or two, and handshakes came too few at a time to fill a vector. At 25,000 a second it still cost 230.

Figures are CPU a report for both clusters, 3 + 3 nodes on 8 cores of a shared AMD EPYC virtual machine, with compilers running on
its other cores. Runs lasted 4 to 15 s, 0.2.0 and this code in turns under one fleet, and each ended in an exact collection. They
were taken before the write path's own pacing, so they show the front door's part.

| Workload | 0.2.0 | Now | p99 above the network, ms |
|---|---|---|---|
| Browsers at 3,000/s, DAP-09 | 535, 526, 532 | 235, 242, 232 | from 33 to 48 |
| Browsers at 25,000/s | 212, 214, 204 | 170, 173, 172 | from 54 to 64 |
| Browsers at 42,000/s, the most that was sustained | | 156 | 89 |
| A key fetch on a new connection, at 2,700/s, Helper only | 307, 285 | 179, 182 | |
| Pooled at 60,000/s | 61 | 56, 57, 55 | from 18 to 26 |
| HTTP/2 on 8 connections, at 60,000/s | | 50, 53, 50 | 25 |
| HTTP/2 on 1,000 | 77 | 73, 77, 71 | from 381 to 29 |
| Oblivious HTTP on 8 | | 58 | 19 |

Each p99 is the worst run's. At 156 µs, 60,000 browsers a second would take 9.4 cores. Sixteen kept connections a node, beside 3,000
browsers a second, carried 7,552 uploads a second against 7,461.

## What was built
- **A cycle's length follows who is waiting:** 20 ms for browsers, 10 for a pool at rest, and 1 for a sender in lockstep with its
  replies. Lockstep is four prompt requests in a row on one connection, since a large pool is prompt by chance for one request in
  a hundred. One such connection sets the pace among any number of browsers. Going by share would have slowed a lone `upload`.
- **As few workers as the load needs.** Each active one accepts for itself after serving what it has, which replaced the
  dispatcher and its queue. Kept connections move between workers when they are idle.
- **Firefox's connection closes with its reply,** in the same packet. An [earlier try](connections.md) at this cost proxies their
  connections. The node now goes by the hello and the headers together, and a wrong guess costs only a handshake.
- **HTTP/2 runs on the workers.** See below.
- **RustCrypto's HKDF,** which [was once rejected](handshakes.md) at 3 to 5% of a handshake. With the wake-ups gone that is one of
  the few things left. It was not timed again by itself. In profiles, HMAC's and HKDF's own code fell from 2.6% of the samples to 1.5.

## Where a browser's time goes now
At 25,000 a second, serving is 72% of all CPU, or 136 µs:

| Kernel | ECDSA | ML-KEM | Hashing | `rustls` | X25519 | Allocation | Copying | AES | The rest |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 54 | 18 | 16 | 9 | 8 | 7 | 7 | 4 | 4 | 9 |

A connection makes seven system calls: `accept`, `epoll_ctl`, two reads, two writes and `close`. About a third of the kernel's part
is loopback's delivery to the client, which a real network would trade for a driver's work. For pooled uploads the kernel is three
quarters of serving, with one read and one write each, and nothing was gained there at 60,000 a second.

**A hand-written TLS handshake** was tried in a prototype, with ECDSA's nonces and ML-KEM computed in batches. It cost 0.40 of
0.2.0 at 3,000 a second and 0.63 at 25,000, where the same prototype on `rustls` cost 0.50 and 0.86, and it served 60,000 a second on
8 cores. It was rejected, and not committed: a second TLS stack is too much for a privacy service to own, and one reused nonce leaks
the key. In that prototype `SO_REUSEPORT`, `TCP_DEFER_ACCEPT`, delayed ACKs and libcrux saved nothing, and `io_uring` 5 µs.

## HTTP/2
| Option | |
|---|---|
| `hyper`, with a task for each stream (0.2.0) | Streams contend for the connection's lock from several threads, and share those threads with Raft. |
| **`hyper`, as one future that a worker polls** | Built. Reads are paced, an entry's replies leave in one write, and uploads join the worker's batch. |
| `h2` without `hyper` | Not built. It needs a second copy of the accounting for memory, for at most 5 µs. |
| Frames parsed by hand | Not built. A connection cannot be handed over halfway, as under HTTP/1.1, so it would be a whole second stack. |

On a few connections this is as cheap as HTTP/1.1. On a thousand it is not: each request has a read and a write of its own again,
and walks through `h2`'s and `hyper`'s state for a connection that has left the cache. No function there takes over 3% of the time.

## Overload
On 3 cores, which sustain about 17,000 browsers a second, 32,000 a second for 8 s left 43 to 617 of 256,000 reset in three runs. The
rest were accepted, the last of them 13 s after the load ended, because clients back off when the kernel's queue overflows. A new
load straight after that had its usual latency. I blamed the resets on the 10 s allowed for a hello, and raised that to 30 s, which
changed nothing. In a network namespace of their own, the 43 resets matched the kernel's 43 failed SYN cookies, so the node had
never seen those connections. Closing newcomers at once would end the backlog sooner, and lose their uploads.
