# Huge pages, and how long freed ones are kept

The work and the choices are a model's.

## The problem
The aims were 0.75 of 0.7.0's CPU a report in bulk, and 0.65 over HTTP/2 and through a relay, at 60,000/s with IFMA. **All three are missed.**
A profile in bulk had 1.7 of 38 µs in page faults and in giving pages back. For a ping it was about 20 of 300.

## The allocator
Figures are CPU, new over old, for each pair of `bench --against`. Runs took 7 s on 3 + 3 nodes of an AMD EPYC without IFMA, and every total was exact.
Bulk is 60,000/s, and pings are 3,000/s. Old is two arenas that keep small pages for 1 s. The others have one arena. The last column is what
700 strangers add to a node in the case `short-reports-memory`, where 448 MB is allowed and the old options gave 297.

| Pages | Kept for | Buffers over 8 MB | Bulk | Pings | Strangers, MB |
|---|--:|---|---|---|--:|
| Small | 10 s | Kept | 0.99, 0.94 | | 401 |
| Huge | 10 s | Kept | 0.96, 0.93 | 0.91, 0.93 | 398 |
| Huge | 3 s | Kept | 0.98, 0.95 | | **454** |
| Huge | 10 s | Given back | 0.99, 0.97, 0.95 | 0.92, 0.94, 0.95 | 380 |
| Huge (**chosen**) | 1 s | Given back | 0.96, 0.95, 0.93 | 0.95, 0.93, 0.95 | 335, 341, 346 |

The wrong guess was that keeping the pages was the gain. It adds little to huge pages, and it broke the limit on clients' memory. Browsers gave
0.99, 0.99 and 0.98 while overloaded, so one arena did not hurt there. An idle node has 14 MB of its own for 8, so `local` leaves huge pages off on a crowded
machine. [An earlier try](each-thing-once.md) lost 4% with them. Not measured: the tail on a machine whose
memory is so fragmented that a fault must compact it first.

## Tried, and not kept

| Change | Load | Pairs | Cost |
|---|---|---|---|
| Entries of 1 MB, not 0.5 | Bulk | 1.00, 0.96 | p99 is 19 ms longer |
| Claims every 500 ms, and jobs' steps every 100 ms | Bulk | 1.04, 1.01 | 37 MB more |
| Jobs' steps every 100 ms | Pooled, 3,000/s | 1.01, 1.11 | |
| The same, and a job fills for 2.5 s, not 1.5 | Pooled, 3,000/s | 1.02, 0.98 | |
| Three shards, as a bound for a quiet cluster that uses fewer | Pooled, 3,000/s | 1.00, 0.94 | A new way to place IDs |

Fewer copies were judged by the profile alone. All copies are 1.5 µs, over about eight places. A link could decrypt straight into its frame, but AWS-LC's
binding wants that memory filled first, which takes the cache misses that the copy took.

## Against 0.7.0
Without IFMA, where [the new ladder](ladder.md#limbs-of-52-bits-on-intel) does not run, the chosen options gave these. The host was busy.

| 60,000/s | Pairs |
|---|---|
| Bulk | 0.99, 0.99, 0.99 |
| HTTP/2 | 0.99, 1.01, 1.00 |
| A relay | 0.97, 0.99, 1.00 |

**That is less than the allocator gains by itself, and the difference is not explained.** This version was thought to cost 3 to 10% more than 0.7.0. With the old
options, pairs gave 1.00 and 1.00 in bulk, 1.02 and 1.03 over HTTP/2, and 1.03 and 1.02 at 3,000/s. Profiles of both under HTTP/2, made at once, had 226,877 and 226,936
samples, and no function grew by over 0.25% of them. So if there is such a cost, it is small and spread out.

With IFMA there was only an overloaded Emerald Rapids, with four times as much work as cores, and half of the runs did not sustain their rate. At 40,000/s
pairs gave 1.00, 1.06 and 0.99 in bulk, and 0.97, 0.92 and 1.05 over HTTP/2. At 60,000/s over HTTP/2 they gave 0.91, 0.95 and 1.01, none sustained. The largest node was
usually 10 to 40 MB larger. Two profiles made at once, in bulk at 30,000/s, had 41.6 µs for 43.2. Vector code fell from 17.8 to 16.0, but **page faults only from 2.3 to 2.1.**
That machine had little free memory, which may be why. A quiet machine with IFMA has not been measured.

## What stands in the way
This is the profile in bulk with IFMA, before the ladder and the pages changed.

| Part | µs of 38 | What binds it |
|---|--:|---|
| Vector cryptography, mostly two ladders | 17.7 | The ladder's 720 operations a step on two ports. It is now about 2 less. |
| Sockets and disks, in the kernel | about 4.5 | Three copies |
| AES-GCM, CRC and the job's digests | 3.0 | The bytes. A job's SHA-256 is 0.9, and is part of the protocol between operators. |
| Page faults | 1.7 | Pages that go back after a second |
| Copies | 1.5 | See above |
| Raft, Tokio, HTTP, jobs and the replay check | about 9.5 | No function has over 0.2. [A profiled build](release-profile.md#a-profiled-build) takes a part. |

To reach 0.75, two thirds or more of the last row would have to go as well.
