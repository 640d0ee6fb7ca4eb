# What a request costs at the door, and what binds it

## The method

The machines were shared Zen 5 virtual machines, whose yardstick moved between 200 and 320 µs from one run to the next. So
runs in turns could not show a change of 1 µs. Instead each of the Leader's three nodes ran a different variant, under one
fleet at a fixed rate, and the variants were rotated over the nodes. The figure is the CPU time of a node's serving
threads for each report that it took. Equal nodes differ by up to 0.7 µs in one run, and a rotation resolves about 0.2.

## Against 0.3.0

Both clusters' CPU, in µs a report, with every total exact. The first pair is the new connection type alone, saturated on
4 cores, one run each in turns. The second has the other changes of that hour too (the pace, jobs, the log and the
kernels), with both builds on the same cores at the same moment, at 20,000 a second.

| Mode | 0.3.0, saturated | The connection type alone | 0.3.0, at 20,000/s | With the other changes |
|---|--:|--:|--:|--:|
| Pooled | 65.7 | 58.8 | 98.4, 91.3 | 76.7, 70.1 |
| Oblivious HTTP, 8 connections | 70.9 | 61.7 | 108.8, 111.9 | 99.0, 103.1 |
| HTTP/2, 96 connections | 53.7 | 48.6 | 101.0, 102.8 | 97.3, 96.2 |
| HTTP/2, 1,000 connections | | | 111.5 | 78.3 |
| Bulk | 31.6 | 36.8 | | |

Bulk's loss is probably noise, since the Helper rose as much, and a later pair gave 33.4 against 31.1.

At 20,000 a second the Leader gained nothing on busy HTTP/2 connections, and 96 of them cost it 18 µs *more* than 1,000.
The likely cause is the cadence. A connection asks for a short cycle if it sends soon after a reply, which a multiplexed
one always does, though it waits for none. Its median latency is 8 ms against 13, which fits.

A trial build confirmed it, by giving every sender the long cycle (8.3 ms for 4). It ran at the same moment as the usual build, on the same 8 Zen 5 cores as
both fleets, for 12 s. The yardstick was 200 to 390 µs, and every total was exact.

| Both clusters, usual → long cycle | CPU a report, µs | p99, ms |
|---|---|---|
| Relay, 3,000/s | 409 → 238 | 9 → 13 |
| Relay, 20,000/s, twice | 79 → 62; 101 → 78 | 12 → 16; 18 → 22 |
| HTTP/2 on 96 connections, 20,000/s, twice, on a slower host | 95 → 89; 102 → 88 | 272 → 268; 186 → 200 |
| The same at 3,000/s, where connections rest anyway | 329 → 331 | 24 → 24 |
| Pooled, as a control: 3,000/s, and 20,000/s twice | 309 → 306; 101 → 100; 102 → 100 | 20 → 20; 44 → 40; 38 → 36 |

So a fifth to two fifths of a relayed report's cost is this. It is not adopted: a sender that keeps a fixed few requests in flight would lose up to half of
its rate, and the cadence cannot yet tell it from a relay. One candidate is to call a multiplexed connection hurried only near its limit of streams.

## Pooled: the kernel binds it

With 8,192 connections, the serving threads took 17 to 18 µs a report. One profile, in a run with `rustls`'s records:

| | µs a report |
|---|--:|
| `send`: the client's own receive path, which loopback runs inside the node's call | 5.0 |
| `send`: the rest | 4.2 |
| `recv` | 2.2 |
| `epoll_wait` | 0.7 |
| Other kernel work: parking, faults and interrupts | 0.9 |
| TLS, HTTP and admission | 4.4 |

There are two system calls a report, and the node sends almost no bare ACKs (0.1 µs is spent transmitting under `recv`). No
one kernel function has over 6%: the time is spread over the first touches of each socket. A minimal program needs 5.5 to
6.7 µs on a quiet machine. What is left to save is a call, and only HTTP/2 or bulk uploads do that.

| Tried, each by itself | Saved, µs, in three runs | Kept |
|---|---|---|
| Kept connections leave `rustls` for the record layer that the links between nodes use | 0.17, 0.17, 0.24 | yes |
| Short records there encrypted from the bare key, without AWS-LC's tables | 0.24, −0.60, −0.15 | no |
| Prefetching the next client's state and its entry in the table | 0.70, −0.72, −0.06 | no |
| Reno in place of BBR on the listening socket | −0.15, −0.23, −0.23 | no |

The commit "Move kept connections from rustls to the record layer, and prefetch the next client" has the two that were
removed. A prototype had gained 1.1 to 1.8 µs from its own records, and 2.2 to 3.4 with its own GCM and prefetching, and I
expected the same. But it was measured against `rustls`'s buffered API with AWS-LC's keys. By now the baseline had the
unbuffered API and keys without tables, which seem to have taken most of that. The record layer stays because it exists
anyway, and costs 30 lines here. It would not have been worth writing for 0.2 µs.

## Through a relay: `h2` and X25519 bind it

With 9 connections at 60,000 a second the serving threads took 19 to 20 µs a report, on the same slow machines. In one
profile the gateway's X25519 was a fifth of that, the kernel a fifth, and `h2` with its header maps about a third. That
third has no hot spot: its largest function is under 2%.

The gateway's second key schedule now runs in lanes for all of an entry's replies, and a relayed request is read without
allocating. Those two came with the merging of the upload paths, and were not measured by themselves.

I guessed that `h2`'s queues missed the cache, since one read can hold 80 requests and one entry hundreds of replies.

| Tried | µs a report, in three runs |
|---|---|
| As it is | 20.24, 19.99, 19.71 |
| All three: give `h2` 16 KB at a time, have it write after every 16 replies, and decrypt every 64 requests | 20.25, 20.00, 20.33 |
| With `rustls`'s records | 20.44, 20.07, 20.31 |

Each of the three alone was within 0.3 µs of the others on average, so none was kept. What would remove `h2`'s share is another library. nghttp2 was about
1.7 µs cheaper in memory, which is under a tenth of a relayed report, and it would put C on a public port. It was not
tried in the server.

## One way into the Leader

A lone report had its own admission and conclusion, and the gateway a second decryptor with its own timer. Now every
upload is checked, submitted and concluded by the same three functions, and a cycle's batch only calls them for many
requests at once. The price is that a relayed request of over 16 KB is decrypted by itself, with one X25519 outside any batch.
