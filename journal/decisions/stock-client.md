# Stock cryptography in the client library

## The problem
The client and the collector ran on the server's SIMD kernels. Those are tested against the `prio` and `hpke` crates, but
nobody else has read them, and a device gains nothing from them: it makes one report at a time.

## Options
| Option | Against |
|---|---|
| Keep the kernels | Users' devices run unaudited cryptography, and the library cannot be published without the kernels. |
| Stock crates, with the kernels behind a cargo feature | Cargo joins features, so the `splitsum` command and every test would run the kernels, and the stock path would go untested. |
| Stock crates only. The fleet makes its own sharder from the client's keys. | `upload` of many reports is slower. |

**Chosen:** the last. What both sides must agree on moved down into `dap`: the measurement's range, the limits on a task,
and the check that a total is possible for its count. So the library refuses what it refused before, in the same words.

## The cost
`splitsum upload --input` of Histogram(32) reports under DAP-18, to a local cluster. These are the command's CPU seconds, user
and system, in three alternating runs. The machine had 32 cores and a load of 130 to 150, so wall times mean little. Both
binaries are development builds, in which the kernels are fully optimized and the stock crates' generic code is not, so a
release build should lose less. That was not measured.

| Reports | Kernels | Stock crates |
|---|---|---|
| 1 | 0.06 to 0.08 | 0.06 to 0.08 |
| 10,000 | 0.24 to 0.30 | 3.2 to 3.8 |

So one report costs the same, and each further one about 350 µs instead of 20. The collected count and totals of all the runs
together were exact. `splitsum fleet` is the tool for load, and still uses the kernels. `Client::seal` now yields to the runtime
as it goes, since a large call takes seconds.

## Narrowing the gap
Most of those 350 µs were X25519 in the `hpke` crate. `rustls` has HPKE on AWS-LC, which the library links already, so that now encrypts for
the suite that every draft requires. These are microseconds a report of Histogram(32), in three alternating runs of the example `calls`, on a development build
and a machine with a load of 45. Single calls varied too much to compare, except for `seal`.

| Call | Reports | `hpke` | AWS-LC |
|---|---|---|---|
| `seal` | 1 | 500 to 640 | 331 to 394 |
| `seal` | 2,000 | 333 to 448 | 126 to 157 |
| `upload_all` | 2,000 | 401 to 443 | 164 to 217 |
| `Outbox::flush` | 2,000 | 362 to 490 | 175 to 214 |

The command takes 15 µs of CPU for each of 100,000 values, and 14 to 15 with `--raw`. So a gap of nine times remains, which is the price of keeping the kernels
off devices. Turning a value into a measurement takes 0.1 µs. Precomputed tables in `curve25519-dalek` take one encryption with `hpke` from 130 µs to 93. They were left out, since the usual suite goes to AWS-LC.

The reports are made on up to eight of Tokio's blocking threads, which shortens the wait but saves no CPU. In three alternating runs, on a development build at a
load of about 125, a flush of 10,000 took 1.05 to 1.30 s, against 1.77 to 2.05 s on the caller's thread. A flush of one took 53 to 80 ms either way.

# One table of drafts
The codecs had some 30 tests of which draft they were given, most with `==`, so a third draft would have compiled and been
treated as one of the old two. Exhaustive matches in each place would have found them, but left the differences spread
over six crates. A trait for each draft would have repeated the codecs, which are mostly alike. So `Draft::rules` returns a row
of named properties, at the cost of one load for each. The kernels and the client match on the VDAF's version, which has no `==`.
