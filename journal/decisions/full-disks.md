# Full disks, readiness and stopping

## The problem
0.1.0 checked `disk_reserve_mb` only on the node that received an upload, and took a node out of service, refusing every entry,
below 1% free (at most 1 GB). On disks over 107 GB both levels were 1 GB. With three 250 GB file systems that had 100 MB above that
level, 3,000 reports a second and the Helper stopped, it held 63,212 pending reports, and still the same 63,212 at 25 s after the Helper
had returned. With one larger disk it did the same.

## Who judges the room
| Option | For | Against |
|---|---|---|
| Nodes report their room to control, and the cluster metadata lists full lanes | One place to look | A second or more behind, at 110 MB/s. It needs a new command, so a mixed cluster could not use it. Control must take entries while disks are full. |
| The lane's leader, from its followers' answers to beats | One tick behind, no new message, and it covers uploads that a 0.1.0 spare forwards | The refusal has to travel as a known string in `Refusal::Failed`, since the enum is frozen. |

Only the second was built. The room travels as a blob of the beat's reply, which 0.1.0 drops unread. Free space is measured each
second and counted down with each append in between. In the tests, uploads stop within about 20 MB of the reserve.

## What a drain needs
- **Space that grows with the backlog.** A log is freed one checkpoint at a time, 32 are kept, and finishing stores about 60 bytes a
  report before anything is freed. By calculation, not measurement, a fixed gigabyte is too little from a few hundred gigabytes of
  backlog. So the reserve includes a twentieth of the logs.
- **Entries on a disk that is already full,** as 0.1.0 leaves it. Lowering the one out-of-service level was the first idea. But a
  leader with a larger disk then pushes its uncommitted uploads onto the others until they reach the new level, and nothing is gained.
  So there are two levels below "full": one for entries with bodies, and a lower one for all.
- **A way past such uploads.** When both followers refuse the end of the leader's log, nothing behind it commits. Closing the
  leader's replica for 5 s lets them elect one of themselves. To Raft that is a restart, so it needs no new safety argument.
- **A snapshot for the disk that filled first.** A leader kept its log for ten minutes for a live follower that lacked little. A full
  follower can take none of it, so it now holds nothing back. A shard's snapshot is refused if it would not fit, since the lane's needs that space.
- **Space that the node itself keeps.** Spare segments (up to 384 MB a lane) are deleted near the reserve, and large merges of the ID index leave 2 GB.

A wrong guess: a new leader took followers that had not yet answered a beat to be like itself. That one tick was enough to append
uploads that they refused, and the same lanes stepped aside twice within 12 s. It now waits for an answer, which delays a lane's first
upload after an election by up to a tick.

With those three 250 GB disks, upgrading the nodes in turn drained the backlog, and the ledger then held exactly the fleet's 120,000 reports.

## At 60,000 reports a second
`SPLITSUM_RATE=60000 cargo test --workspace --test full_disks -- --ignored --nocapture`, with a twentieth of the reports late. One run each, of a
test build on 32 cores that other heavy work shared. Times count from the Helper's return, and all totals were exact.

| Disks | Accepted before 503 | Uploads go on after | Exact after | Reports |
|---|--:|--:|--:|--:|
| Three of 20 GB | 974,102 | 8.7 s | 12.9 s | 1,237,676 |
| Three of 250 GB | 970,010 | 11.4 s | 17.3 s | 1,231,580 |
| Unequal, and a spare | 971,003 | 6.9 s | 11.5 s | 1,231,981 |

The fleet stopped a second after uploads went on, so this does not show a drain under lasting peak load. In the 250 GB run it had reached its limit
of 200,000 unanswered uploads by the time that every node was seen to refuse, so that run does not show that it kept its schedule.

## Readiness
A flag set by failed uploads never clears once the balancer stops sending, and a background probe costs an idle cluster of a
thousand nodes a thousand reads a second. So `/readyz` asks the lanes' leaders when it is called, with a read that the leader answers only if it
would take an upload. A node that stored an entry in the last 250 ms asks nobody.

## Stopping
Failing `/readyz` first is not enough for kept connections, which a TCP balancer never moves: closing an idle one races with its next request.
So for the last 3 s replies carry `Connection: close`. Doing that from the start of the notice would cost a handshake for each request
until the balancer noticed.

## Disposable data
A key in `node.toml` would stop an operator from going back, since 0.1.0 refuses unknown keys. An option of `splitsum node` would be
forgotten by whoever restarts a local node by hand. A file beside `node.toml` has neither fault.

## Dead log before the oldest report

A paused task with 65% of the room still stopped the others, in every run. Its reports had been moved to the end of the log, and 153 MB of
them kept 269 MB. The rest lay before the oldest pending report, where relocation does not count it: a log is freed only up to a checkpoint, and
the moves had come in a burst between two checkpoints that were 3 s apart.

Checkpoints by size, every 13 MB, still failed two runs of three. Each lane's segment had been ended a moment after the checkpoint's last entry, so
13 MB stayed for the sake of one entry. Near the reserve, a segment now ends first, the checkpoint waits until all of it is applied, and the step is 8 MB.

Counting the dead log as a reason to move reports was rejected. Purging lags behind moving, so a full disk might never stop moving them.

That passed four runs of four, but one only just. The slack that relocation leaves in each lane was then halved, to 4 MB.
