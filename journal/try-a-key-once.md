# Try a key at upload, and pay for it once

For a week a new Leader tries its key on every upload, so that a client with an earlier server's key is told. The job then made the same key
exchange again: about 3.3 µs, of a report's three exchanges.

| Option | Why not |
|---|---|
| Try only a sample | An untried report could be acknowledged and lost. |
| Store the cipher or the share with the report | It would reach disks and other nodes, and outlive a deleted key. |
| Keep the decrypted share in memory | It takes up to megabytes, and must be wiped. |
| **Keep the AES key and nonce in memory** | Chosen: 44 bytes a report, masked under the private key. |

In a profile at 60,000 reports a second, the exchanges in jobs fell to the Helper's alone. The first version's table cost 1.2 µs, and paired runs
gave 0.94, 0.99 and 0.98. A third of that was an upload looking for itself, and hashing names that are hashes.

It is not free. A report whose job runs on another node, or after a backlog of over 200,000 on this one, still takes both exchanges. So in a
cluster with more nodes than lanes, the first week stays dearer.
