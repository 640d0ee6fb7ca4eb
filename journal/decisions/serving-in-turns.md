# Serving connections in turns

**Problem.** On a quiet Zen 5 a pooled report cost 35 µs and a bulk one 18, so the request was still half of a report. By
`perf` at 150,000/s, the request threads spent 12 µs in the kernel and 13 in their own code, with no function above 1 µs. The
items were the first touch of each object: the task, its waker, the socket's registration, the TLS state. Each request woke its
task twice, often on another core, and 2,048 connections do not fit in a cache.

All figures are µs of CPU a report for both clusters, 3 + 3 nodes on 8 virtual Zen 5 cores, in runs of 6 to 12 s. Compilers ran
on other cores, which adds up to a tenth. Compare along a row.

## Options

| | Decision |
|---|---|
| A Tokio runtime for each core, sleeping before it parks | Not built. It stops tasks moving, but keeps each task and waker, and a commit would wake 200 tasks from another thread, with a system call each. |
| `io_uring` | Not built. Entering the kernel was 0.2 µs of the 12. The rest is TCP, which a ring runs just the same. |
| `rustls`'s unbuffered interface | Not built. In 0.23 it still copies each plaintext, and its connection cannot be handed to `hyper`. |
| A TLS record layer of our own | Not built: at most 1 µs, for new code between strangers and the keys. |
| **A loop on `mio`, with no task for a connection** | Built. The loser is the server at `2a75579`. |

An upload waits several milliseconds for its entry anyway, so it may as well wait in its socket. A thread therefore sleeps
between turns, and is woken early only for replies. A turn reads every socket with news, makes one batch of X25519, and hands
the report writer one buffer. It only ever admits: whatever it would refuse goes to the general handler, so no rule is written twice.

## Steps

| Change | Workload | Before | After |
|---|---|--:|--:|
| Turns | pooled, at saturation | 39.9 | 33.5 |
| One async thread a node instead of two | the same | 33.5 | 31.0 |
| | bulk | 18.7 | 15.9 |
| | pooled, 3,000/s | 361 | 288 |
| | HTTP/2 | 32.3 at 199,000/s | 30.8 at **160,000/s** |
| An entry every 10 ms when busy, not 4 | pooled, 60,000/s | 43.8, p99 9 ms | 40.7, p99 **15 ms** |
| Entries of up to 512 KB, not 256 | pooled, 170,000/s offered, three pairs | 33.0, 36.7, 38.0 | 31.6, 34.3, 36.7 |
| Turns of 2 ms while connections are made | a new connection each, 16,000/s, two pairs | 195, 198 | 173, 172 |

The bold figures are what it cost. HTTP/2 runs on the async threads, so it saturates sooner. A client that keeps 40 to 400
requests under way on one node, and waits for each, now gets less through. Browsers do neither. They do offer HTTP/2 first, which
would have kept every real one off this path while the benchmark looked fine, so the server now chooses HTTP/1.1.

On a virtual Zen 3 with no IFMA, `2a75579` and the first four rows ran alternately, three times each:

| | Before | After |
|---|---|---|
| Pooled | 109, 124, 115 | 101, 97, 99 |
| A new connection each | 381, 352, 353 | 314, 302, 290 |

## What did nothing

- Fat LTO with one code unit: 30.6 and 30.3, against 30.3 and 31.9, for six times the build.
- Huge pages for the allocator: 30.8 and 29.7, for 50 MB more a node.
- The [cheaper key schedule](handshakes.md), tried again now that a handshake is a larger share: 3 µs less hashing in the profile,
  and no change that whole runs could show (184 and 208 without, 185 and 188 with).
- Turns of 2 ms at all times: a tenth less CPU at 3,000/s, and 1.2 ms more latency where the budget is 10.

## Wrong guesses

- **That the nodes were the limit at 190,000/s.** The fleet's four sending threads were. With six, the same build took 223,000.
- **That handshakes made 60,000/s of both tasks collapse.** The fleet made each install's second report queue again, behind every
  install that had not connected yet, while its connection stayed open. One hiccup was then enough to run out of connections.
- **That bounding a request's plaintext bounds a turn.** A review by another model found that key updates and padding spread a
  request over any number of bytes. Past 64 KB on the wire, the connection now goes to `hyper`.

## What is left

At 1073b46 a report costs a seventeenth of Janus's, where the aim was a twentieth, or 24 µs. The earlier figure of 733 µs for Janus
came from a busy machine and a less tuned set-up; it takes 480. [The figures of 0.1.0](../measurements/figures-of-0.1.0.md#against-janus-and-the-baseline) include the profile. The largest item is the kernel's TCP
path for one `recv` and one `send`. On loopback that `send` also runs the client's receiving side, and waking the fleet's
threads costs the server about 1.8 µs. A fleet that polled would hide that, but no node would be cheaper for it, so it was left. No other function but X25519, at 4 µs, is above 1 µs.

With a node killed or paused at 60,000/s, the others' worst p99 was 141 ms in an earlier run and 32 ms in the last.
