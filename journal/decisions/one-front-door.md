# One connection type, without a socket

## The problem

0.3.0 had two servers. A small one on `mio` took plain HTTP/1.1 uploads, and handed every other connection to `hyper`.
HTTP/2 connections stayed on its threads as guests. `hyper` says neither what it holds nor whom it waits for, so 700 lines
inferred both from wrappers around its socket and its bodies. Outside runs found that most faults were where the parts met:

| Try | Result in 0.3.0 | Cause |
|---|---|---|
| Pause the Leader for 4 s under a relay with long reports | 51 stored a second, for good | Streams that waited for memory held the connection's window, so those with memory starved and were called stalled. |
| A lone report behind three bulk uploads | 8.4 s | The same window. |
| 40 idle connections, then a relay | 3,861 of 10,000 a second | Wide windows were rationed, to the first comers. |
| 9,000 stalled HTTP/2 clients | A newcomer waited 18 s | Connections queued for memory behind a fair lock. |
| Reports in two small frames, during a pause | GOAWAY | `h2` limits small frames that nobody has taken yet. |

## The design

A `Connection` takes bytes and the time, and gives bytes and requests. It parses HTTP/1 with `httparse`, and drives `h2`
by hand, with buffers in place of a socket. It takes every frame from `h2` at once, so it knows what it holds. All three
ports use it, and the server no longer depends on `hyper`.

**A window is no promise of memory.** The first plan was to grant a window only for bytes that have a buffer. With `h2`
that cannot be done for one stream: it can hand back bytes that were received, but cannot widen a single stream. It also
proved needless. The node reads a socket only when it wants to, so a window costs nothing until it is used, just as an
HTTP/1.1 client's "window" is the kernel's buffer. So:

- The connection's window is 1 MB for everyone, and is opened again at once, also for bytes that wait. `h2` has no call
  for that, but raising its target by the waiting bytes has the same effect.
- A stream's window is 8 MB divided by the connection's unfinished requests, from 16 KB to 1 MB, set by SETTINGS.
- What a client really sends is charged. If the port is short, unfinished requests get 503. Nobody waits.

| Option for a stream's window | Why not |
|---|---|
| 16 KB for all | A job would cross a link of 20 ms at 800 KB/s. |
| Two states, wide and narrow | Three waiting uploads would narrow the one that has memory, and from 300 ms away it would count as stalled. |
| Stop reading the socket when memory is short | That is the collapse again: the streams that have memory are behind it. |
| A framer of our own, with exact windows | A prototype's was 2 µs cheaper than `h2`. It would be a second HTTP/2 stack on a public port, with its own defences to get right. |

**Stalled clients are evicted, not waited for.** With 9,000 stalled HTTP/2 clients that reconnect, the node cannot hold
them all for their 2 s of patience in 150 MB. So connections that hold much for unfinished requests have a budget of
their own, past which the most overdue goes after 50 ms.

| The budget | Peak memory, 9,000 with one stream | Slowest newcomer |
|---|--:|--:|
| 0.3.0 (an outside run) | | 18 s |
| A quarter of the port's memory, for all requests' bytes | 232 MB | 0.12 s |
| An eighth, only for such connections, with `h2` charged 52 KB and not 36 | 131 MB (147 with 4,000 of four streams) | 0.13 s |

A twelfth gave 137 and 142 MB, but once 158 on a loaded machine: what arrives during the 50 ms was not bounded. So at twice
the budget, an HTTP/2 connection that has never been served may hold only one short upload. That gave 132 and 134 MB.

On 32 quiet cores the same test then failed, at 154 MB. A smaller budget was the wrong guess: a sixteenth gave 153, 153 and 187 MB. With it, though, 8 cores gave 127,
one jemalloc arena 105, and returning freed pages at once 95. So the rest was pages that had been freed, and that each thread's arena kept.
With the twelfth again, four arenas gave 127 MB, two gave 111 to 118 in three runs, and one gave 100. A node now has two. Side by side on 8 cores, 32 arenas and two cost
33.0 and 33.0 µs a report in bulk, 73.0 and 73.1 pooled, and 197 and 198 from browsers. Waiting for their locks on larger machines was not measured.

The first version also gave the short patience to an HTTP/1.1 client with 6 KB of a body. That would
have cut off live browsers with long reports, a round trip apart, on a node with 280 MB free. One small upload never counts.

**Moving a connection** between threads needed replies that follow it. Now it is simply not read until its last uploads
are answered, which takes one entry's time, and moves with nothing owed.

## Wrong guesses

- The seeded test of hostile clients passed its memory bound at once. It also asserts that memory was short at some point,
  and that failed twice: its heads were malformed, and then it never acknowledged SETTINGS, so `h2` held it to 64 KB.
- Bodies whose handlers had been granted memory were at first never refused. But a handler can wait for *more* memory
  while its client ignores a narrower window, and 500 of those could hold 500 MB. A full port now refuses them too.
- Under load, the test with 200 stalled HTTP/2 clients on a port of 16 MB closed a good newcomer. Two rules could do that,
  and both were changed. A full port refused `h2`'s state, where it now puts the newcomer off for 100 ms at a time. And a
  head whose body was 50 ms behind counted as hoarding, where one short upload now gets 400 ms. It still failed, in
  6 runs of 6, with a 503 for the proxy. The port was full on paper only: connections that had been cut off were charged
  for their freed bodies until the cycle's replies came, which was 7 MB of the 16. With that mended it passed 12 of 12.
- A browser's reply was lost when its `close_notify` lay unread: closing then resets the connection, and the reply, held
  back to share a packet with the FIN, was dropped. The node now shuts its half first, and reads once before it closes.

## Checks

- h2spec passes 145 of the 146 cases that it ran. A client that agrees on HTTP/2 and then sends another preface gets an
  HTTP/1.1 400 before the close, since the version is told from the first bytes.
- Go 1.26 sent 400 bodies at once on one connection, of 700 bytes, 40 KB and 1.5 MB, with and without `Expect`. The bodies
  were junk, and every one was read to its end and got 400. That makes the node narrow and widen its windows.
- A relay sent SumVec(1000) with 4 bits at 1,200 a second, and all of the Leader's nodes were paused for 4 s. Every report
  was accepted at the first try, and the backlog was gone four samples of about 1.3 s after the thaw. 0.3.0 gave 416 of
  them 503, but did not collapse in this run. With 1 bit at 1,500 a second neither gave any. In both runs the new build's
  first sample after the thaw showed only the usual rate, so its p99 was 0.4 to 1.2 s worse. I did not find out why.
- The fuzzer ran 670,000 scripts with no failure.
- Two of the new relay tests at first passed on 0.3.0 too, because their connection was the node's first and so got its
  wide window. With another connection ahead of them they fail there.

## Known weaknesses

- `h2` keeps a header that joins its table as a slice of the buffer that it arrived in. By reading, a client that spaces
  out a hundred such headers could pin a megabyte or more that is not charged. 0.3.0 had the same.
- The code is no smaller than what it replaced. Parsing chunks and keeping time take back what the estimates gave up.
