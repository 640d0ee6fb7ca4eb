# Asking senders to wait

This design was [replaced](a-pace-without-guesses.md), since some senders fell behind.

**The problem.** Replication and its plumbing were the largest cost of a report, and most of that is paid for each entry. Uploads
gathered for 8.3 ms at most. HTTP/2, and any proxy that reuses its newest connection, got 4 ms, since its connections never rest.
Each bulk request had an entry to itself. The aims were 0.45, 0.55 and 0.65 of 0.5.0's CPU for the three loads below, and **all three are missed**.

## Who can wait

| Option | Verdict |
|---|---|
| HTTP/2 never hurries | No. It slows a sender with few streams, whose own limit a server cannot see. |
| Go by the most requests that a sender has had under way | Rejected on paper. One stall gathers all of its requests on one connection. |
| Hold one entry back, and see whose requests keep coming | Built. It needs nothing from the protocol. Its gap grows to 8 s while a sender runs out. |

A probe must count all uploads, since it drives a sender onto rested connections. One that would end a hurry lasts 50 ms, or a pool that barely suffices
passes and builds a backlog.

## A small sender beside a large one

A probe sees only the sum, so a large proxy hides a small one that starves. Nor does it see a distant sender run out, whose requests are still on the way.

| Option | Verdict |
|---|---|
| Probe each address by itself | Built and removed. It failed behind a shared address, and at a distance. |
| Also hurry for a connection that ten probes never see idle | Built and dropped. It took 4 s, and failed at a distance. |
| Hurry now and then, and see whether the node's rate rises | Rejected on paper. A gain of 100 a second beside 3,000 is lost in the noise. |
| Hurry for a connection that always sends again as soon as it is answered | Chosen. `TCP_INFO` says when its bytes arrived, so it needs no address and no extra wake-up. |

These are the model's uploads a second for 8 connections or streams that never pause, beside a proxy with 3,000 that reuses its newest connection.

| Round trip, ms | 0 | 6 | 15 | 30 | 60 |
|---|--:|--:|--:|--:|--:|
| Periods of at most 8.3 ms, as in 0.5.0 | 1,828 | 800 | 412 | 232 | 124 |
| By address, when they share one | 246 | 240 | 240 | | |
| Now | 1,816 | 840 | 424 | 236 | 120 |
| Entries a second for that proxy alone, now | 30 | 30 | 30 | 30 | 130 |

On real nodes, Node.js with 8 connections or streams beside 1,500 a second from the same address got 662 to 769 a second. At the same moment it got 669 to 907 from
0.5.0, and 251 to 278 from the rule by address. Against that rule, a relay at 3,000 a second costs 0.95 to 0.99, and HTTP/2 at 18,000 costs 0.99 to 1.09.

The order of replies matters: in a fixed order, such a proxy's last connection is always reused first, and seems to have run out.

The price is in the last row. A roomy proxy of that kind from about 40 ms away, or of HTTP/2 from about 20 ms, cannot be seen idle, and gets about as many
entries as 0.5.0 gave it. And a hidden pool that is idle whenever the node hurries keeps its rate, but waits in spells of 200 ms: its 99th percentile was 50 to 150 ms.

## Figures

These are from before the section above. Every total was exact. They are three runs in turns, of 8 or 10 s, on 8 quiet cores of a Zen 3, before and after this change alone.
The uneven load is `--task page-load --task errors --uneven --late 0.1 --invalid 0.02 --repeated 0.01`. The last column is from
another such machine.

| Load | Before, µs | After | p99 before, ms | After | 0.5.0, µs |
|---|--:|--:|--:|--:|--:|
| Pooled, 3,000/s | 214, 250, 187 | 159, 150, 147 | 16 to 19 | 40 to 42 | 162, 178, 195 |
| Bulk, 60,000/s | 67, 65, 56 | 53, 58, 56 | 26 to 30 | 40 to 43 | 54, 56, 53 |
| Pooled and uneven, 60,000/s | 91, 88, 83 | 78, 84, 89 | 42 to 48 | 64 to 84 | 79, 92, 79 |

Memory did not change. The highest pooled rate was 104,000 to 113,000 a second before, and 91,000 to 109,000 after. The Helper's CPU,
which this change does not touch, varied in step with it.

The first version gave busy nodes 25 ms and bulk requests the whole 33. Their 99th percentiles were 91 to 137 ms and 58 to 73 ms. In the
last row a period ended at 128 uploads for each worker, which still gained little for its price. It now ends at 128 for the node, which gives
that load its old period. That last step was not timed.

On a busy Zen 5, at the same moment as 0.5.0, the first version took 0.63 of its CPU for HTTP/2 at 20,000/s, and 0.35 through a relay at
3,000/s (one pair each). A pool of 12 connections carried 1,630 reports a second, against 1,550. At 100 a second it took 0.56 to 0.62:
a quiet worker had added its `epoll` to the runtime's for each wait, which makes the kernel visit every connection.

| Also tried there, by itself | CPU | |
|---|--:|---|
| 33 ms for 25, at 3,000/s | 0.90 | Kept |
| Jobs twice as large, at 3,000/s (three pairs) | 0.91 to 0.96 | 5 MB more for the largest node |
| Jobs' steps every 100 ms; claims every 500 ms | 0.93; 0.97 | One pair each, within the noise |
| A standby's batches of 1 MB; 12 ms before it is called; 256 KB in the shared log | 1.06; 1.00; 1.07 | The same |

## What is left

| Share of the profile, on the Zen 5 | Bulk, 60,000/s | Pooled, 3,000/s, at 25 ms |
|---|--:|--:|
| The threads for cryptography | 50% | 8% |
| Clients' sockets, TLS and HTTP | 12% | 37% |
| Links between nodes | 13% | 12% |
| The logs' writes | 7% | 11% |
| Raft and Tokio | 10% | 19% |
| The witness | 1% | 4% |

**One loop for all of a node's groups was not built.** It could save only part of the last three rows, which would meet no aim. In bulk,
cryptography alone is 0.35 of 0.5.0's cost, and the links' share is mostly for their bytes. So the next gains are to send the standby fewer
bytes, and to make a new Leader's trial of its key cheaper. That takes about 3 of bulk's 30 µs, and is repeated wherever nodes share a lane.

One guess was wrong: that the witness's sync had made reports dearer since 0.5.0. That release has the same sync.

The product gained about 390 lines and lost 95.
