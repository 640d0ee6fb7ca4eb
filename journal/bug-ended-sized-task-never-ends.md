# Open: ended sized task never ends

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A follower never ends once an ended `batch_size` task's last batch has expired.

**Cause.** `obstacle.rs:86`, `control/selection.rs:336`

**Fix.** None has been tried yet.

**Test.** `tests/cases/ended-sized-task-never-ends`, expected to fail.
