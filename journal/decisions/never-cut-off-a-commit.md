# Never cut off a committed entry

**The problem.** [One machine's snapshot](../bugs/recovery/machine-snapshot-undoes-commits.md) can undo commits while the node that knows better is
down. That cannot be prevented. But when that node came back, Raft cut its entries off without a word. The case
`machine-snapshot-undoes-commits --unseen --in-place` gave 100 of 150 acknowledged reports, and `status` was healthy.

**The rule.** A replica compares whatever would replace its log with the last entry that it knows to be committed. If they contradict
each other, the whole group halts with its files intact, until `recover` chooses a history.

## What was wrong with the first design

It was to check in `Store::truncate_after`, against the witness, and to reuse the halt for a node that was called lost. Reading the
code showed five faults in that before any of it was built.

| Fault | What was done |
|---|---|
| A snapshot replaces a log without showing where the two part. A busy group purges within minutes, so that is the usual way back. | The table of terms outlives a purge, for 500 terms, and travels with each snapshot. |
| A node that was away for long has been replaced, and deletes its replica without any truncation. | It first asks for the group's terms. So does one that borrows a snapshot, and one that has come back empty, for its witness. |
| Cutting at or before a known commit is not always wrong: a log may hold an uncommitted entry at an index for which its witness has the committed one. | Messages are checked, by the names of their entries, before Raft sees them. |
| A follower's witness lags by up to 10 s, and its mark was raised only by the next write. So it often did not know of the commit. | The mark is raised on the news of a commit. While a group lacks a voter, that news no longer waits 50 ms for an entry to travel with. |
| The other halt ends when the returning node is emptied. Reports would then be given up with no `recover`, and so no trace. | This halt is recorded by every member, and only `recover` ends it. |

`recover` refuses a replica if another holds more. The two sides of a fork are not compared, so either can be chosen. Within one side,
the furthest log must still be.

**False alarms.** A leader has every entry that was committed in its term or before. Release 0.8.0 took that for the term that wrote the entry, and
so [halted sound groups](../bugs/replication/deposed-leader-halts-a-sound-group.md). Only a leader of the replica's own term or later is judged. `recover`
raises the term by 2^20, and nothing from before such a leap is held against what follows it. A rebuilt replica has a new identity, and so
nothing in the witness. In the recovery model, any halt now counts as a broken promise in every search within the fault model.

**Another was missed,** and a model-made test found it. Two nodes that are each forced without knowing of the other both leap
once. When the first came back empty, its witness was held against the second, and the cluster halted for a history that the operator
had already given up (`emptied-node-halts-a-recovered-cluster`). So was its replica, if both had leapt equally often.

| Weighed | Outcome |
|---|---|
| Skip the check for a node that the group presumes lost | That record ends when the node is seen to be empty, which is before the check. |
| Leap by a random amount | The number of leaps is a count that results and other nodes rely on. |
| Check only the witness of a replica that is still a member | It misses a real fork if the node was replaced while it was away. |
| A learner takes 24 bits of its random identity from its leader's, and a forced replica draws new ones | Chosen. Witnesses already record identities, so no file changes. In a forced group, only replicas of one origin are compared. |

A replica that release 0.7.0 made has an origin of its own. So in a group that was once forced, it is compared only while some member
stems from it or was a member with it. The recovery model has no forced terms, so these rules are tested on hosts alone.

**Cost.** One comparison for each entry received, and one write to the marks' folder for news of a commit that comes alone. While a group
lacks a voter, one more small message for each commit. None of this was timed.

**Assertions.** The log now asserts that its entries' names only rise, that a vote's term never falls, that entries are applied in order,
and that none which was applied is cut off.

## Still open

**Both histories in one term** remain possible while the restored machine runs release 0.7.0. See
[one term, one history](one-term-one-history.md).

**Nobody remembers** if the node that knew better never comes back. One that comes back after a power cut now does, through
[a second witness](a-second-witness.md).

**Before the halt,** a batch can be released without the lost reports.

**Tests.** `forks::` in `multiraft`'s `hosts` and `recovery_model`, and the unit tests of `log::history`, which compare every pair of logs
of up to five entries.
