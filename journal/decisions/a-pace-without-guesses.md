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

## What it costs

A connection that sends again as soon as it is answered carries 120 uploads a second, where it could carry 250 on a fast disk. One or two such connections are as fast as before.
