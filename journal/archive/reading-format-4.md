# Reading format 4 against the promises

This is a model-made review, by a model that wrote none of the changes since 0.3.0. Two releases in a row leaked where new mechanisms met, so it looked
hardest there. It is a reading, with a test for each fault that it found. It is no proof, and it put no load on a cluster.

## Faults found
Each has a test that failed before its fix.

| Where two things met | Scenario | Fix |
|---|---|---|
| [The watermark as a stand-in for a voter](../../crates/aggregator/src/core/clock.rs), and [a moved task's start](../decisions/start-guards.md) | After an outage of three hours, one voter stays down and one clock is behind. The restarted nodes then go by the old watermark, where 0.3.0's had no time at all. `task import` at 12:09 gave a start of 10:00, so two past hours were open again. By reading, a Helper's `task end` would have rejected those hours' acknowledged reports. | Both commands read the clocks afresh, and refuse while two of them disagree without a third. |
| [Resumed uploads](../decisions/resuming-uploads.md), and IDs that leave with their batch | The printed `--lines` was passed on without the printed `--at`, after the hour had been collected. All 5,000 lines were accepted again, in the present hour. | The time is part of the word that holds the seed. |
| A relay, and the client's retry after `outdatedConfig` | A relay passes a report on, and gives that problem itself, in the clear. The library made a new report under a new ID, so both would count. 0.3.0 has this too. | A DAP problem in the clear leaves the outcome unknown, as does a relay's 429 or error page. |

For the first, going by the later clock was the other option. But if that is the wrong one, `--expire-earlier` expires up to a day too much. Refusing every command would
stop the very ones that replace the missing voter. For the third, a second report under the first one's ID would also be exact, but DAP asks for a fresh report.

All three have one shape: a value that was made safe for one use, and then reached another. The stand-in time was only meant to admit uploads, and a line's ID is unique only
within open buckets.

## Suspected, and sound
| Question | Why not |
|---|---|
| Can a stale record of the [shared log](../decisions/shared-log.md) become an entry: after a cut, a failed sync, a wiped replica or a reused segment? | The first three change the replica's tag before anything else is written. A reused segment holds only lower numbers. |
| Can a snapshot or a purge leave a gap between a replica's segments and its shared entries? | A purge past the segments' end starts a new segment, at once or at the next start, before shared entries are taken. |
| The doubt after damage is only in memory. Can a restart lose it? | Only with a mark that the disk matches, which is proof by itself. |
| Does a purge that is no longer synced bring back a segment that matters? | Whatever returns lies before the stored start of the log. A reused one is renamed with a sync of that same folder. |
| Does going back to 0.3.0 meet anything new? | The shared log, tags and gaps all wait for the directory's mark. The mark's new field and the files of a loss are ignored. |
| Two reports of one line share an ID. Does that leak? | Only the copy that wins the claim is ever verified, and the two share no other randomness. |
| Can a report that was "not started" count twice, once the start is lifted? | Its release follows a committed verdict, as for "too early", and names the report's expiry. |
| Can a gatherer's late or repeated round change a claim? | The shard decides, and the first owner wins again. |
| Can a 200 reach the wrong request, or come early? | A connection keeps its slot, and a stream its key, until the reply has come. Replies are made only from the lane's applied outcome. |

The replay index's table, the lazy sums' bounds, held reports, ends and withdrawals, the sample for a repair, the gateway's names and the bare watermarks showed nothing either.

## Left as it is
- A collector can still find a short hour's count with *valid* uploads: it pads a neighbouring hour, and watches when the two together stop being short, or when the threshold of
  their hold doubles. That gives less than padding the hour itself, which the [threat model](../../docs/concepts/threat-model.md) names.
- A damaged replica keeps every later segment of the shared log on disk until it is replaced, other groups' finished reports too, up to 96 MB. Its records may be the last copy.
- A read error in the shared log, as opposed to damage, keeps the whole node from starting.
- If a proxy strips the header that says "not started", those rejections are final.
- `task withdraw` on a Leader ends the task before it looks again for waiting reports. If it then refuses, the end stays.

## Tests that were changed
| Test | Verdict |
|---|---|
| The simulator's check of each verdict | **Weaker:** it believed any "not started". It now checks that against the Helper's start. |
| A torn tail, and a last batch of zeros, between real hosts | **Weaker:** they had come to run only without the shared log. They now run both ways. |
| A slow node evicts no request that has arrived | **Narrower:** the old pair used HTTP/2, and its successor HTTP/1. HTTP/2 has a case again. |
| The drill's search for leaks | **Weaker** for a while: beyond 200 nodes it sampled less often, to avoid a stall. The stall is gone, and the period is 20 s again. |
| Every forgery is sent to a foreign Helper | Slightly narrower: it looks at the reports that are made, and no longer at those that are sent. |
| The connection's fuzz target | It now drives the whole connection. That a head means the same however it is cut is left to a unit test. |
| A full disk stays flat; resumed uploads; a clock step with restarts; purged bodies leave the disk; the audit's sample; relays that pile up; a relay's own replies | Stricter. |
| Reports from before the Helper's start; a file's past start; a short batch with pending reports; a restart beside a wrong clock; when a backlog moves | The old ones pinned the faults. Each new one is as exact about the new rule. |
| The pace, the follower's guess at a rush, HTTP/2's first windows, the queue for memory | Gone with their mechanisms. The successors bound the same things: periods, holds, and bytes held. |
| Format 2's checkpoints are compared by state | As strict as can be, since nothing writes them. Format 3's are compared by their bytes. |
| Three to six copies of a planted body; damage to a replica's own segment | As strict. No copy of a secret is allowed, and the shared log has its own test of damage. |
| Version numbers, renamed calls, batch sizes, prepared key exchanges, the stock front end, the recovery model | As strict, or stricter. |

## The cryptography and the framing
A second model, which wrote none of this code either, read the following, and found no fault. It ran no test of its own.

| Read | What was checked |
|---|---|
| ECDSA | A nonce depends on the key, fresh bytes and the digest. One that is out of range gives no signature. Only the point, and never the signature, uses the negated nonce. The private key meets only library code. |
| The nested signer | The depth is at most 32. Signatures are popped in the order in which the calls return, and nothing is left to begin once the deepest has signed. |
| ML-KEM and the prepared exchanges | Each lane has its own message, a key out of range spoils only its own lane, and an exchange is used once, for the share that it answers. Only public values decide a branch. |
| AES-GCM, and SHA-256's instructions | Every `unsafe` block there: masks stay within their slices, and types are named only after their instructions are found. A wrong tag leaves no plaintext. |
| X25519's doubles | The bounds of the chains, the columns and the fold were worked again, given that each input is within its limb's bound. |
| The record layer | Key updates, also in pieces; the limit of 2²⁴ records; padding; runs of empty records. |
| HTTP/1's head and chunks | Conflicting lengths, a length beside chunks, and bare line feeds in a chunk's size are all refused. |

## Not read
The order of X25519's ladder, Keccak, BLAKE3, Prio3's arithmetic, HTTP/2's windows, the table of connections and its evictions, the pace, the failure detector,
the recovery model's new steps, the crash recorder, the fleet, and the manual.
