# Open: machine snapshot undoes commits

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Putting one machine back from a snapshot of its disk and its memory can undo commits, and give a
short total with no alarm.

**Cause.** `log/store.rs:173` believes a mark that matches. Recover at every start, or tie marks to the VM's generation.

**Fix.** None has been tried yet. Tying a mark to its inode would pass the case, which copies the marks, and mend
nothing. Recovering at every start is not enough either, since a resumed snapshot has no start.

**Test.** `tests/cases/machine-snapshot-undoes-commits`, expected to fail.
