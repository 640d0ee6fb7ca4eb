# Importing an edited task said that it had, and changed nothing

Found by a model tester, following up leads.

**How it showed.** With a new token, age or `collect_early` in the file, `task import` exited with 0, and the old token still
collected.

**Cause.** Control takes a task with known parameters for a repeat. `task repair` returned early in the same way.

**Fix.** The node refuses an addition whose ages or `collect_early` differ, and an import whose tokens or authority do, and
names the command that changes each. `task repair` now changes `collect_early`, and refuses a file that differs only in what
it cannot change.

**What did not work, or was turned down.** Applying the file's token would let an old file undo a rotation.

**Cost.** After a rotation or `task link`, a task's file must be brought up to date before it is imported again.

**Test.** `an_import_that_would_change_nothing_of_what_was_edited_is_refused`.
