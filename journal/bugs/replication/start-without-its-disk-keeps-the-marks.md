# A node said "empty", and later skipped its recovery

**Found** by a model, as a tester of release 0.8.0. With the third voter excused, the second was started once without its data volume. The first recalled the third,
and committed 50 reports with it. Later the first came back from an old copy, the third was down, and the second had its volume again. The hour gave 100 of 150, unmarked.

**Cause.** Others take "empty" to mean that the replica will recover before it takes part again. But its mark stayed, and matched the disk. The mark was removed only
if damage stopped a replica that was open. It stayed for a group with no folder, for damage that was found at opening, and for a stranded sole voter. The recovery
model drops the mark in all of these, so it checked a rule that the code did not have.

**Fix.** A mark is *voided* before the node first answers "empty": at the start if its group has no folder, and wherever a replica becomes damaged or stranded. A disk
that matches a void mark recovers. Removing the mark was weighed. That would lose the proof of what an old copy lacks, and would strand a sole voter, whom nobody can
have gone on without. The flag is in the mark's padding, so release 0.8.0 reads the mark as before.

**Cost.** After such a start, a replica waits for the other members as after a reboot. `damaged_files_stay_while_no_quorum_can_replace_them` had relied on its not doing so.

**Tests.** `a_voter_that_was_once_started_without_its_disk_recovers_when_it_has_it_again`, and `so_does_one_whose_files_once_failed_to_open`.

## Open: an empty stand-in on another machine

If the node that said "empty" ran on another machine, the first machine's mark is out of reach. Whoever hears "empty" could begin a new incarnation for that replica,
but that knowledge is lost in this very sequence: the first voter goes back to before it, and the third is down. The two that run then hold exactly what they would if
the stand-in had never run, and in that case they are meant to go on. So no rule of theirs can tell, short of never recalling an excused voter or never excusing one.
It takes a machine that returns after its stand-in, beside an old copy whose witness has gone back too. `so_does_one_for_which_an_empty_machine_has_once_stood_in` is
expected to fail.
