# Cut links halted a sound group for good

**Found** by two models, as testers of release 0.8.0, with three voters and with five. Links were cut in the order of figure 8 of the Raft paper. The group halted
for "two histories", and only `recover` ended that.

**Cause.** A replica judged every leader whose term was at least that of its last committed entry. But that is the term that wrote the entry. One of term 1 may
be committed in term 3, and the leader of term 2 may rightly lack it. A replica's last commit is such an entry while it applies, or catches up with, an old tail.

**Fix.** It judges only a leader whose term is at least its stored one, and only while Raft runs, since a recovery first has to adopt the others' term. That needs
the stored term to be at least the one that made each known commit. Every way of learning of a commit was read for that:

| Way | Outcome |
|---|---|
| An append, a snapshot, applying | The leader's vote is stored first. |
| The mark, the witness, a checkpoint | The disk is at its mark, or else the replica recovers. |
| A leader's call for a second witness | It did not hold. See [that bug](second-witness-of-a-deposed-leader.md). |
| A borrowed snapshot | The lender's term must now be no later than the borrower's. Before, only its last entry's had to be. |

**The same mistake** was in the check of a snapshot, which shares the code, and in that of a loan. A lender may be a deposed leader, so its log proves nothing.
A loan that contradicts a known commit is now refused, and halts the group only if the lender's own commits contradict it too. What is known now includes the
newest checkpoint, which after a reboot may be beyond the witness.

**Why the model missed it.** It had copied the rule. Its replicas also witnessed all commits at once, and its deposed leaders sent only the entries that
the follower already had. All three are mended.

**Tests.** `a_deposed_leader_that_lacks_a_commit_halts_nothing_but_a_later_one_does` and the three on loans beside it. `forks::` in the recovery model scripts
figure 8, and breaks its promise without each of the three rules. [The storm](../../decisions/a-storm-on-the-real-raft.md) finds the halt with the fix undone.
