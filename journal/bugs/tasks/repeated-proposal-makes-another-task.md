# After a Leader's restore, repeating `task propose` made another task

Found by a model tester, before 0.7.0.

**How it showed.** The manual says to repeat the commands that came after the backup. `task propose` exited with 0, drew
a new ID, and silently set the old files aside. Clients' task stayed unknown, and the Helper refused the new one.
`partner propose` refused, and no command took the forgotten agreement up again.

**Cause.** A file whose task the cluster lacks was taken for another cluster's, or for that of a withdrawn task.

**Fix.** The cluster says whether it may have forgotten: control has gone back, and has no trace of that ID. If so, and
the file names this Leader, both commands refuse and name `--bring-back`. With that they add what the file holds. A task
that the cluster knows to be withdrawn or deleted is proposed afresh, as before.

**Wrong guesses.** That the task could simply be added again. Control takes a Leader's added ID for new, and closes no
bucket for it, so it goes in as an import. Bringing it back unasked was turned down, since the forgotten commands may
include its withdrawal.

**Cost.** One more call for a proposal that finds an old offer, and one option.

**Test.** `tests/cases/tasks/repeated-proposal-makes-another-task`, also with `--agreement`. Both fail without the fix.
