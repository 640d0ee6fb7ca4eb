# A pace without guesses

**The problem.** A proxy with barely enough connections or streams [fell seconds behind idle nodes](../bugs/http/small-pool-falls-behind.md). Uploads gathered
for up to 33 ms if their sender [seemed able to wait](asking-senders-to-wait.md). Four signs were combined to tell: each connection's rest, its habit, probes that held an
entry back, and a count of the pools' connections. Each had been added because the others had failed for some sender. Two kinds still fell behind, and the last sign made
the commonest proxies cost the most.

**Why no fifth sign can do.** Take 32 streams that are starved and come back after uneven delays, and a sender with thousands whose clients happen to come at those moments.
They send the same bytes at the same times. The queue that tells them apart is inside the sender.

**The aim.** A sender that could keep up with replies of 20 ms never falls behind, whoever else sends. That comes before CPU.

## The options

| Option | Verdict |
|---|---|
| Keep the signs, with a cap of 8.3 ms | Rejected on paper. They would only choose between 4 and 8.3 ms, and nginx would still get twice the entries of other proxies. |
| A period that grows with the uploads that came in the last | Rejected on paper. It cannot tell many connections in lockstep from a steady stream. A rule that spares the first gives every light load 250 entries a second. |
| 20 ms, less what a commit takes | Rejected on paper. It meets the aim with no slack, and a connection in lockstep would carry 60 uploads a second. |
| 8.3 ms for browsers too | Rejected on paper. Their handshakes are [computed in batches](pacing-the-front-door.md), and they have no pool to run out of. |
| **8.3 ms for all, and 20 ms only while browsers alone upload** | Built. |

An upload counts as a browser's only if it is the first on a connection with a browser's hello. Any other makes its worker's cycles brief for a second. Before, the senders'
wishes were averaged, so many browsers outvoted a small pool. A cycle with under four uploads is shorter in proportion, as it was.

Bulk uploads no longer share an entry because their connection has rested. The product lost about 450 lines, and one `unsafe` call.

## What went wrong on the way

A lone connection at a tick of 1 s fell to 11 to 14 of its 18 uploads a second, on a very busy machine. Reading found two causes, which were mended together. An entry's timer allowed
half a cycle for more uploads, which a lone sender never has. And its node now shared a neighbour's lane, which the signs had prevented. Neither happens after a short cycle.

## Whether senders keep up

In the model they do: six pools that are sized for replies of 20 ms, on two disks and beside four kinds of traffic, all have a p99 under 200 ms.
**On real nodes that is not yet shown.** The one run on a quiet machine passed its time limit before it printed the new build's figures.

A script kept 32 connections or streams to one node, and reused the newest after 1 to 51 ms. Replies of 20 ms would carry 695 uploads a second. The others sent 3,000 a second.
The last two columns are debug builds that ran side by side at a load of about 100 on 32 cores, where neither the nodes nor the script were idle.

| p99, ms | 0.8.0, quiet | Before, busy | Now, busy |
|---|---|---|---|
| 660 a second alone, HTTP/1.1 | 32, 27, 24 | 145, 60 | 222, 33, 35 |
| The same, HTTP/2 | 202, 99, 116 | 281, 213 | 86, 26, 30 |
| Beside a large pool, HTTP/1.1 | 154, 144, 161 | 1,561, 1,151 | 206, 226, 166 |
| The same, HTTP/2 | 295, 220, 316 | 2,226, 2,206 | 422, 378, 345 |
| 800 a second beside that pool, HTTP/1.1 | 1,665, 1,564, 1,482 | 1,889, 2,793 | 1,925, 1,518, 1,325 |
| The same, HTTP/2 | 1,641, 1,545, 1,547 | 2,076, 5,204 | 43, 487, 420 |
| 660 beside browsers, HTTP/1.1 | 46, 38, 46 | 3,005, 3,334 | 33, 2,031, 2,370 |
| The same, HTTP/2 | 113, 126, 83 | 1,162, 188 | 820, 1,304, 1,911 |

The branch `door-trials` has the script, as `x/pools`.

## What it costs

These are three pairs each of `bench --against`, in debug builds, at a load of 130 to 250. The newer build also has a few other fixes. Every total was exact, but most rates were not held.
A starved node lengthens its periods in both builds, so **a quiet machine will show a higher cost.** When periods of 33 ms were brought in, they gave 0.63 of the CPU for
HTTP/2 at 20,000 a second, and 0.35 for a relay at 3,000. From 46,000 a second, three nodes already had 8.3 ms.

| Offered a second | CPU a report, now over before |
|---|---|
| Bulk, 10,000 | 0.99, 0.99, 1.02 |
| HTTP/2, 6,000 | 1.13, 1.01, 1.03 |
| Browsers, 2,000 | 1.01, 0.97, 1.14 |
| Pings over HTTP/2, 500 | 1.27, 1.36, 1.18 |
| Pooled, 3,000 | 1.39, 1.18, 1.52 |
| A relay, 3,000 | 1.15, 1.12, 1.27 |

For the pool that is about a quarter of a core over six nodes. Nothing was tried to win it back. Under 480 uploads a second, a node writes an entry for nearly each, up to 250 a second.
Holding those to 8.3 ms too would need no guess, but would halve the rate of a lone connection.

A connection that sends again as soon as it is answered carries 120 uploads a second, where it could carry 250 on a fast disk. One or two such connections are as fast as before.
