# Try a key at upload, and pay for it once

For a week a new Leader tries its key on every upload, so that a client with an earlier server's key is told. The job then made the same key
exchange again: about 3.3 µs, and a third exchange for each report.

| Option | Why not |
|---|---|
| Try only a sample | An untried report could be acknowledged and lost. |
| Store the cipher or the share with the report | It would reach disks and other nodes, and outlive a deleted key. |
| Keep the decrypted share in memory | It takes up to megabytes, and must be wiped. |
| **Keep the AES key and nonce in memory** | Chosen: masked under the private key, in a table of 12 MB. |

In a profile at 60,000 reports a second, the exchanges in jobs fell to the Helper's alone. The first version's table cost 1.2 µs, and paired runs
gave 0.94, 0.99 and 0.98. So names are now hashed in batches, and the table is one whose places can be prefetched. Its own functions fell from about 2% of a profile to 0.6%.

It is not free. A report whose job runs on another node, or after a backlog of over 100,000 on this one, may still take both exchanges. So the first
week stays dearer where nodes share a lane: in a large cluster, and under light load.
