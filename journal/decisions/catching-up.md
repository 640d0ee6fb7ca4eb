# Catching up, and what `openraft` really does

## The problem
On [separate machines](../measurements/separate-machines.md) a node's return cost the others more than its death, and a second failure
stalled commits for 8 s. A leader kept its log for a silent follower, and then sent it all: at 60,000 reports/s, 780 MB
for ten seconds away, with 32 MB in flight for each lane. Nearly all of that was already finished.

| Option | |
|---|---|
| Pace the catch-up | Spares the others, but lengthens the time in which a second failure stops the group. Not built. |
| Take a checkpoint when the follower returns | The least to send, but the stream must be held until the lane has finished the reports before it. Not built. |
| Hold the log only while it is smaller than the snapshot, and keep the snapshot fresh while a follower is far behind | Kept. It costs a lane one checkpoint a second while a node is away. |

`a_second_failure_just_as_the_first_node_returns` puts 26 MB/s on one group. A follower is away for 12 to 14 s, and the other
dies as it starts. On loopback, on 16 cores with a load average above 30:

| | To the next commit |
|---|---|
| Before | 1,301, 1,472 and 1,661 ms |
| After | 233 to 465 ms in six runs, with 4 to 15 MB of log sent in the three where that was noted |

Up to 300 ms of what remains is Raft's pause between attempts. The machine was too busy to show the effect on upload
latency, and the limit of 4 MB in flight was set by reasoning, not measured. During a backlog nothing is finished, so a
returning node still reads all that it missed.

`scenarios/disks.toml` and a variant of `churn.toml`, with 250 faults between them, broke no promise afterwards.

## Reading the library
A model that had not written the crate read it against `openraft` 0.10.2 and `rustls` 0.23.

| The crate assumed | The library | Now |
|---|---|---|
| A purge that is asked for happens, and a lagging follower then gets a snapshot. | It waits for every stream that has yet to deliver those entries, and expects the transport to end a stalled one. Ours never did while the node answered, so one slow or hung disk could fill its leader's. | The stream ends when its entries are due to be purged. |
| A snapshot's membership joins those of the log. | It replaces them, and a log that ends before the snapshot is not cut off first. A deposed leader kept a membership that was never committed, told it to recovering replicas, and could change no members if it led again. | The snapshot's replaces them. |

These held:

- An append is acknowledged, and a vote answered, only once it is on disk. A leader counts itself no sooner.
- `ForwardToLeader` comes only before an append. An entry that is cut off or covered by a snapshot gets another error.
- A read waits for a request that was sent after it began. Dropping a held, empty append cannot lend a later time to an
  earlier acknowledgement.
- A restarted leader does not resume, and a refusal never hands a replica a committed vote.
- A failed hand-over ends only by Raft's own timer, which the crate turns on for that time.
- `rustls` renews a connection's keys before AES-GCM's limit. With no tickets there is no resumption, so every connection
  shows a certificate. It checks no client's name, which the crate does itself. It judges validity by the node's own clock.

## Fuzzing
Frames and messages, segments and index files each ran for 90 s with no fault in the product. Eight bytes of 0xFF pass a
CRC-32, and read as a manifest of version 255. That cannot reach a node, whose manifests are sealed.
