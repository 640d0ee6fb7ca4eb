# A storm on the real Raft layer

**The problem.** Release 0.8.0 [acknowledged entries that one disk had](../bugs/replication/skipped-term-acknowledges-unsynced-entries.md), and
[halted sound groups](../bugs/replication/deposed-leader-halts-a-sound-group.md), and no test saw either. The simulator replaces Raft. The recovery model shares no code with
the crate, and had copied the wrong rule. The storm of `tests/hosts` has three voters and no slow sync, heals between faults, and its kill waits for the queued writes.

## What was built

`src/replica/tests/storm.rs` runs three or five real hosts under load, with up to four faults at once. Each host's disk is a *gate*, which can hold or slow its syncs, and
fails everything once its node is killed. So a kill drops the queue. The relays can cut calls in one direction, hold one direction's bytes and deliver them late, and delay
new connections unevenly. It checks that no replica halts or panics, and at the end the older storm's judge checks the log against what the clients were told.

**The oracle.** Each entry's body carries its number. The gate finds those in the bytes that it writes, and counts them as synced when that file's sync returns. At each
acknowledgement a majority of the gates must have the number. So the check trusts nothing that a replica says, and does not need a crash at the right moment.

| Weighed | Why not |
|---|---|
| The recording disk of the log's tests, with power cuts | It keeps every write in memory and every file open, and does not see a checkpoint's files. The oracle already knows what a power cut would leave of each acknowledged entry. Torn writes are those tests' job. |
| A simulated clock and network | The layer has threads and real sockets. So a seed fixes the faults, and not the timing. |
| Random faults alone | Not run. Figure 8 takes five faults in order, two of them within milliseconds of a vote. |

So each round has two *ambushes* among its random steps. They use the same faults, but wait for a moment in the group's state. One that misses its moment is only another fault, and
nothing is asserted about it, so a busy machine can weaken a run but not fail it. Each bug also has a test that sends one replica Raft's messages by hand, and cannot miss.

## What it finds

Each run was six seeds of six rounds, at once, on a machine with two to five times more work than cores. A run takes under a minute, and about nine ambushes in ten find their moment.

| Undone | Seeds that failed |
|---|---|
| Storing a vote for nobody, and the check before an answer | 4 of 6: all with three voters, and one with five |
| Sparing a deposed leader | 3 of 6 |

It also found [a new bug](../bugs/replication/snapshot-over-a-later-tail.md), in its first full run.

**A false alarm.** In 2 of 36 seeds, one entry of a long tail seemed to be synced on its leader alone. A large batch takes several writes, and the gate missed a number that two of them split.
The followers had been sent the same batches, so all missed the same one. A tail of 3 MB has three such ends, and a name is 34 bytes of each 10,000, so two were to be expected in 180 tails. A body now has its number twice, and a test of the gate fails with one.

**A wrong guess.** At first the second ambush reached its end 33 times and never showed the halt. When the link came back, the deposed leader's heartbeat was answered before its
entry was sent again, so it stepped down first. Uneven delays of new connections let the entry win that race in some of them.
