# Open: restored helper keeps deleted task

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Under an agreement, the Leader deletes its only task, and the Helper deletes it too. The Helper is
then restored from a backup that still has it. It must delete the task again, with its secrets and results.

**Cause.** `losses.rs:283`, `partner_watch.rs`

**Fix.** None has been tried yet.

**Test.** `tests/cases/restored-helper-keeps-deleted-task`, expected to fail.
