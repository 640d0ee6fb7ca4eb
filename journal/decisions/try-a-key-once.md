# Try a key at upload, and pay for it once

For a week a new Leader tries its key on every upload, so that a client with an earlier server's key is told. The job then made the same key
exchange again: about 3.3 µs with IFMA, and 10 with AVX2.

| Option | Why not |
|---|---|
| Try only a sample | An untried report could be acknowledged and lost. |
| Store the bare cipher or the share with the report | It would outlive a deleted key. |
| Keep the decrypted share in memory | It takes up to megabytes, and must be wiped. |
| Keep the AES key and nonce in memory | Built first. It took 12 MB, and missed after a restart, behind a backlog, and wherever nodes share a lane. |
| Store the cipher under a mask made from the report's ID | A client chooses its ID, so it could learn another report's mask from a stolen disk. |
| **Store the cipher, encrypted, over the encapsulated key** | Chosen |

The wrong guess was that anything stored must outlive the key. The wrapping key follows from the private key, so the stored bytes open
just what the encapsulated key opened, for the same people. The key and the nonce take 28 of its 32 bytes, so no layout changes and nothing grows.
Only four bytes are left to tell the two apart, and at 60,000 reports a second a real key would pass that check about once a day. So a report whose unwrapped
cipher fits neither its tag nor its known first bytes gets the real exchange.

0.5.0 cannot read such a report, so until format 6 a young cluster pays twice. The table's 170 lines of product code became 80, and about 30 in their callers.

Trials also used to be batched by task, which left most of them to the scalar code when there were many tasks. They now share vectors, as can the jobs of many tasks.

## What it gained
A Zen 5 at a load of 40 to 100. Profiles are single runs, and give µs a report in both clusters. Ratios are of all CPU, in four pairs run at once.

| Load | X25519 | All of the reports' cryptography | New over old |
|---|--:|--:|---|
| Bulk, 60,000/s | 7.9 to 7.4 | 11.9 to 11.0 | 0.88, 0.96, 1.02, 1.05 |
| Bulk on AVX2, 30,000/s | | | 0.97, 1.00, 1.01, 1.06 |
| Pooled, 3,000/s | 12.8 to 10.8 | 21.9 to 18.6 | On AVX2: 0.91, 0.95, 0.95, 1.01 |
| 200 uneven tasks, 20,000/s | 23.6 to 10.1 | 30.5 to 14.4 | 0.80, 0.82, 0.91, 1.00; five of the eight runs fell behind |
| Through a relay, 30,000/s | 12.5 to 13.7 | 18.6 to 19.7 | |

Where the table used to hit, nothing was gained that can be told from noise. The relay's new run had a stall, and 1.4 µs of lone exchanges, whose cause was not traced.
