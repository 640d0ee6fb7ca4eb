# The figures of 0.1.0

These were the manual's measurements before the write path and the front door were paced. They are of release 0.1.0, but for the
browsers', which are of 0.2.0. [Performance](../../docs/reference/performance.md) has today's, from slower machines, so do not compare the two pages.

Unless a section says otherwise, `splitsum bench` ran 3 + 3 nodes on 8 cores of a quiet 32-core virtual AMD EPYC (Zen 5, IFMA, yardstick
138 to 151 µs). Reports were Histogram(32) under DAP-18, one a request over 2,048 kept connections. A figure is one run of 20 or 30 s,
and a range spans three. [Separate machines](separate-machines.md) has the runs on larger clusters.

## From real browsers

`splitsum bench --mode browser --dap 9 --rate N` uploads [as Firefox does](../../docs/guides/load-testing.md): one post-quantum TLS
handshake for each report, from 30 to 300 ms away, with the connection left open afterwards. Each row is one run of 12 s
on the machine above, while its host was busy. The yardstick took 291 to 313 µs, twice its usual time, so a quiet host
should do better.

| Browsers offered a second | Accepted at the first try | CPU a report | Cores busy, of 8 | p99 above the network's delay |
|--:|--:|--:|--:|--:|
| 3,000 | all | 1,250 µs | 3.4 | 37 ms |
| 15,000 | all | 420 µs | 5.4 | 70 ms |
| 20,000 | all | 340 µs | 5.8 | 141 ms |
| 30,000 | all but 287 | | | |
| 45,000 | all but 3,603 | | | |
| 60,000 | all but 4,225 | | | |

The uploads that were not accepted had their connections closed, and the benchmark then stops without further figures.
Nine tenths of the CPU is the Leader's. A node shares its work between the connections that are ready at one moment, so
each costs more at a lower rate.

A longer run sent both stock DAP-09 tasks to `local up` with its default settings, on a quiet Zen 3 with no IFMA
(yardstick 226 to 240 µs): `splitsum fleet page-load-09 errors-09 --mode browser --rate 3000 --seconds 600 --late 0.05`.
All 1,800,000 uploads were accepted at the first try, with a p99 of 26 ms above the network's delay, and both totals were
exact. The six nodes used 3.0 cores, and none took more than 200 MB.

## Against Janus and the baseline

On the same 8 cores, within twelve minutes; splitsum and Janus took turns. `baseline` is the first complete version of
splitsum, which verified with the `prio` crate.

| | Reports/s | A core | CPU a report | Written a report |
|---|--:|--:|--:|--:|
| splitsum, DAP-18 | 201,000 to 208,000 | 25,000 to 26,000 | 27.2 to 28.2 µs | 4.2 KB |
| splitsum, DAP-09 | 199,000 to 211,000 | 25,000 to 26,000 | 26.8 to 28.0 µs | 4.0 KB |
| `baseline`, DAP-18 | 75,000 to 77,000 | 9,300 to 9,700 | 99 to 103 µs | 4.2 KB |
| Janus 0.7.135, DAP-09 | 15,200 to 15,700 | 1,900 to 2,000 | 476 to 492 µs | 12.6 KB |

So under DAP-09 a report costs **a seventeenth** of what it does in Janus, and the same cores take 13 times as many.
splitsum left 30% of them idle, and Janus 6%.

Janus had one copy of the data and no TLS, and took 600,000 reports over 1,000 connections. It was tuned: PostgreSQL 15
with syncs on, upload batches of 250, four job creators, and jemalloc, which saved it about 60 µs.

Of splitsum's 27 µs, 8 are the kernel's work on clients' sockets, 7 cryptography, 6 replication and jobs, 3 TLS records
and HTTP, 2 syncs and 1 the replay index.

## By interface

| | Option | Reports/s | CPU a report | Largest node |
|---|---|--:|--:|--:|
| Pooled | | 201,000 to 208,000 | 28 µs | 294 MB |
| Pooled, AVX2 kernels, DAP-18 and DAP-09 | `SPLITSUM_CPU=avx2` | 146,000 and 141,000 | 48 and 50 µs | 234 MB |
| HTTP/2 | `--mode http2` | 171,000 | 28 µs | 277 MB |
| Bulk, 256 reports a request, two runs | `--mode bulk` | 337,000 and 345,000 | 16 µs | 362 MB |
| A new connection for each report | `--mode new-connection` | 60,000 to 62,000 | 106 to 110 µs | 162 MB |
| The same under DAP-09 | | 63,000 | 103 µs | 162 MB |

A bare `rustls` connection took 83 to 91 µs in those runs, so all the rest of a report adds 15 to 23. A node computes
the X25519 key exchanges of simultaneous handshakes together, so each handshake costs more at lower rates.

## At a fixed rate

These are the loads of the manual's example operator: 3,000 reports a second on an ordinary day, and 60,000 at the peak.
Each cell has the figure for DAP-18, and then that for DAP-09. No run had a backlog or a refusal.

| | Cores used | Upload p50 | Upload p99 |
|---|--:|--:|--:|
| 3,000/s | 0.7; 0.8 | 4.3; 4.4 ms | 7.5; 7.7 ms |
| 60,000/s | 2.2; 2.3 | 9.1; 9.0 ms | 15; 15 ms |
| 60,000/s, with the fleet on the nodes' cores (`--share-cores`) | 2.1; 2.3, and 1.7 for the fleet | 9.2; 9.4 ms | 16; 17 ms |
| 60,000/s of both tasks, a new connection for each install | 5.0; 4.8 | 19; 18 ms | 41 to 59; 38 ms |

A sealed and drained batch gives its result in 0.1 to 0.3 s. An entry in a log costs the same whatever it holds, and
fills whole blocks. So at 3,000/s a report takes about 240 µs and writes 5.3 KB.

### For 75 minutes

`splitsum fleet page-load --rate 60000 --seconds 4500 --connections 6144` ran against `local up` on 8 cores, across the
end of an hour. For a third of the time, tests ran on other cores and the same disk.

| | |
|---|---|
| Uploads | All 270 million were accepted at the first try: p50 10 ms, p99 20 ms, p99.9 79 ms, and at most 444 ms. |
| The hour's result | Exact, for 187,418,880 reports, and 60 s after its end, which is the grace period. |
| Backlog and logs | Read each minute, no report had waited over 1 s, and no node's logs held over 530 MB. |
| CPU | 2.1 cores at first and 2.7 at the end, and up to 4.5 in between. |
| A Leader node's memory | From 140 to 830 MB. That is 2.6 bytes for each report ID, which [is remembered](../../docs/reference/sizing.md) for `max_report_age`. |

### While a node fails

A [drill](../../docs/guides/drills.md#running-clusters) sent 60,000/s over 6,144 connections. It killed each Leader node in turn for 5 s,
control's leader among them, paused each, and did one of each to a Helper node. In the 10 s after every fault, the other
Leader nodes accepted all uploads at the first try, with a p99 of at most 32 ms.

## By task

In bulk, for 8 s, at rates that kept one or two cores busy. No node had over 165 MB.

| Type | Length | Reports/s offered | CPU a report | Written a report |
|---|--:|--:|--:|--:|
| Count | | 100,000 | 15 µs | 1.0 KB |
| Sum, 8 and 32 bits | | 100,000 | 16 and 19 µs | 1.8 and 4.7 KB |
| Histogram | 32 | 100,000 | 18 µs, or 19 with a fifth invalid | 4.1 KB |
| | 1,000 | 10,000 | 133 µs | 57 KB |
| | 10,000 | 1,000 | 1.2 ms | 530 KB |
| SumVec of 0 to 255 | 8 | 100,000 | 22 µs | 6.0 KB |
| | 1,000 | 1,500 | 0.76 ms | 410 KB |
| | 10,000 | 100 | 10 ms | 4.1 MB |
| Multihot | 32 | 100,000 | 20 µs | 4.1 KB |
| | 10,000 | 1,000 | 1.1 ms | 530 KB |

At 20,000/s pooled, a report cost 61 µs with one task, and 96 µs with 500 of uneven load (`--tasks FILE --uneven`),
whose jobs are small.

## On separate machines

Three Leader machines had 8 cores each and three Helper machines 4, all virtual Zen 5, on a tunnelled network. More was
offered than they took. Each range is three runs of 25 s, which took turns.

| Reports summed a second | No added delay | 100 ms between the operators | |
|---|--:|--:|--:|
| Pooled, 8,192 connections, limited by uploads | 254,000 to 260,000 | 250,000 to 252,000 | 97% |
| Bulk, limited by aggregation | 277,000 to 284,000 | 247,000 to 251,000 | 89% |

## A thousand nodes on one machine

`splitsum local up` lengthens `tick_ms` once there are 24 nodes to a core. At this size it is 1000, so failover takes
six seconds. The nodes and the fleet shared a virtual machine with 8 cores (AMD EPYC), 32 GB and one disk, which ran
nothing else.

```sh
splitsum local up --dir D --leaders 500 --helpers 500
splitsum fleet --dir D --rate 3000 --seconds 600 --at "2h ago"
```

| The later of two similar runs | |
|---|---|
| Start | 13 s |
| Idle | 0.9 cores and 5.9 GB (PSS) in all. The median node has 32 open files, and the most is 326. |
| Under load, at most | 4.8 cores, 9.1 GB (PSS), 15 threads a node, 520 open files a node and 1.2 GB of disk |
| Uploads | All 1,800,001 were accepted at the first try. The median took 2.2 ms and the 99th percentile 13 ms. |
| Spread | Each Leader node took 3,600 uploads. The 498 in triples each applied 8,700 to about 14,600 entries. |
| Collection | Exact, in 2.1 s and 4.1 s for the two tasks |

| Then, for 60 s each | Accepted a second | At the first try | Median | 99th percentile | Cores |
|--:|--:|--:|--:|--:|--:|
| 10,000/s | 9,992 | all | 38 ms | 0.35 s | 7.0 |
| **15,000/s**, the highest that it sustains | 14,964 | all | 142 ms | 1.1 s | 7.3 |
| 20,000/s | 19,301 | all | 1.0 s | 4.9 s | 7.4 |
| 25,000/s | 20,832 | 97% | 4.8 s | 20 s | 7.6 |

Each ended in an exact collection, and memory reached 12.0 GB. At these rates one node had up to 1,290 open files.

`splitsum drill scenarios/large.toml` kills, pauses and cuts off these nodes 183 times in two minutes, control's leaders
among them. On the same machine all five promises held, in three runs of three. In the last, the clusters accepted 3,000
reports a second, 99.2% at the first try.

## Replication

These measure the Raft groups alone, without DAP. They are from a virtual AMD EPYC (Zen 5) machine with ext4, shared
with other heavy work, so CPU figures vary by a third between runs and tail latency says little. Three hosts ran in one
process on two cores. CPU is for all three, kernel included.

```sh
cargo run --release -p splitsum-multiraft --example cost
```

| Groups | Entries/s | Entry size | Cores | CPU an entry | Median commit |
|--:|--:|--:|--:|--:|--:|
| 20 | 0 | | 0.02 | | |
| 500 | 0 | | 0.09 | | |
| 16 | 480 | 10 KB | 0.36 | 740 µs | 0.9 ms |
| 3 | 1,500 | 1 KB | 0.65 | 440 µs | 1.2 ms |
| 3 | 1,500 | 160 KB | 0.83 | 550 µs | 8.8 ms |
| 3 | 480 | 500 KB | 0.68 | 1,420 µs | 6.0 ms |

An entry costs about 400 µs plus 2 µs a KB, so few large entries are much cheaper than many small ones.

```sh
cargo test -p splitsum-multiraft --test hosts -- --ignored --nocapture --test-threads 1 failover a_backlog_is a_second
```

| Case | Time or rate |
|---|---|
| From a leader's death, pause or isolation to the next commit | 510–620 ms, five runs of each |
| The same for a shutdown | 18–40 ms |
| One follower returns after 13 s at 26 MB/s, and the other dies at once: to the next commit | 230–470 ms, six runs |
| With a 2 GB backlog: restart | 0.24 s |
| Reading it back, one entry at a time | 970 MB/s |
| A follower catching up on it | 460 MB/s |
