# HTTP/2 without `h2`

HTTP/2 is the path of every balancer and relay. To charge for `h2`'s memory and spare a proxy its clients' faults, a layer of ours cut
the frames, kept the table of headers and wrote each block anew. `h2` then parsed it all again, behind a lock.

| Option | CPU a report, of the old |
|---|---|
| Keep both layers | 1 |
| `h2` alone | Not timed. It would bring back [uncharged memory](../bugs/disks/http2-memory-was-not-charged.md) and [failed proxies](../bugs/http/one-bad-header-fails-a-proxy.md). |
| Ours alone | 0.92, 0.85 and 0.90 over HTTP/2, which is 7 to 12 µs; 0.97, 0.93 and 0.94 through a relay |

Old and new ran at once, at 20,000 reports a second, on a busy machine, and both clusters count.

With the longer period and the memo of ciphers as well, against 0.5.0, at a load of 60 to 80 on 32 cores:

| Load | CPU a report, of 0.5.0's | Aim |
|---|---|---|
| HTTP/2, 20,000/s | 0.64, 0.70, 0.65 | 0.45 at 60,000/s |
| A relay, 20,000/s | 0.81, 0.81, 0.88 | 0.45 at 60,000/s |
| A relay, 3,000/s | 0.47, 0.53, 0.46; at a load of 120, 0.46 to 0.63 | 0.3 |

At 60,000/s and a load of 120 both builds fell behind, and the ratios ran from 0.77 to 1.09. HTTP/2's own code is now 3% of a profile. A third is
cryptography, and two thirds of that is the two ladders.

## What is simpler
- The table of headers holds parsed fields, so an indexed one costs a clone. The `http` crate still judges every name, value and path.
- Replies use no dynamic table. That sends about 30 more bytes each.
- A stream is never reset for bytes that it was once allowed. That replaces three tricks for Go's client, and gives up nothing: a
  hostile client could always keep its wide window by not acknowledging the narrow one.
- A stream takes about 50 bytes, not 1,152, so a large table is earned by sending its own size in 5 s. The rate is about what it was.

## How it was checked
- Every earlier test of connections passes unchanged. New ones pin each error of RFC 9113 with its code.
- The fuzzer `http2` gives the same frames to `h2`, and demands the same requests. The differences that it excuses are listed in `rival.rs`. Most are rules that `h2` overlooks: it takes
  pseudo-headers in trailers and an empty `Content-Length`, forgets at a CONTINUATION that a block is malformed, and checks no ID of a malformed block.
- The Huffman decoder that the old layer used takes zeros for padding, so only its table is kept.
- curl, haproxy, nginx's `grpc_pass`, Chromium and Firefox each sent small, 3 MB, oversized and malformed uploads, with an exact total. The
  browsers and curl were made to choose HTTP/2 by a proxy that only ended TLS.

It departs from the RFC in three ways. It ignores a reset of a stream that was never opened, as haproxy sends. Like `h2`, it takes a value with
a space at either end, since a node forwards nothing. And it resets CONNECT.

Product lines: 1,464 added and 912 deleted.
