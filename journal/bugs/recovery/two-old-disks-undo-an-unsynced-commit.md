# Two old disks undid a commit that their leader had not synced, in the model only

**Found by** a model, with a walk of the recovery model that restores any disks and has witnesses.

**How it showed.** Both followers sync an entry. The leader commits it, writes its witness, and dies before its own sync. Both
followers get old disks before their witnesses have the entry, and one of them is rebooted. The other is then elected without it.

**Wrong guesses.** It was first put down to the rule that [a disk counts as old](../restore/restore-then-power-cut-halts.md) only if it is
behind what it had synced. Later, [halting for a fork](../../decisions/never-cut-off-a-commit.md) was expected to cover it. That would have ended only
the silence.

**Cause.** The recovery model differed from the code. In the model, a replica that met its mark was ready at once, and a ready one
does not tell of its witness. In the code, `Store::compare_with_mark` has a replica recover whenever its witness is ahead of its
disk. It then tells of the commit, which always counts as a position to reach, so nobody is elected without it.

**Fix.** The model has that rule now, as `Clause::RecoverBehindWitness`. The product did not change.

**Tests.** `two_old_disks_undo_no_commit_that_their_leader_has_witnessed_and_not_synced` finds the loss without the clause, and none
with it. A new walk restores any disks while a witness has the last commit.

**What that walk found.** Its first version allowed stray messages, and failed. Two voters elect a leader, and both are put back and
rebooted before anything of that term is witnessed. The group commits in an earlier term. Then an append of the forgotten leader arrives,
after its sender's reboot and two recoveries, and its receiver wins the next election. No disk remembers that term, so nothing can refuse
it. The replica that has witnessed the commit now halts the group. The walk leaves strays out, and says so. Its second version demanded that
every commit is kept, and failed on one that no witness had. Nobody is told of such a commit, so it now demands that of witnessed ones.
