# A deleted slice made `task apply` refuse the whole file

**Found by** a model tester, before release 0.9.0.

**How it showed.** In two ways, both new since 0.8.0. The Helper had deleted a pruned slice, and the entry's `keep_results` changed. Or the
entry had `ends_after`, its first launch's slices were deleted, and the file was unchanged.

**Cause.** The plan orders dropped slices too, and any refusal was fatal. And a version's lifetime is counted from the oldest slice that
is still held, while later slices have inherited the end.

**Fix.** The Leader gives an ended task its new retention even if the Helper refuses it, which that does only for a task that it lacks. The
first fix skipped such a slice, whose results then stayed for ever.

Without the first launch's time, an unchanged file looks like one whose `ends_after` was raised. So the Leader says which slices follow a deleted
one, and a run that finds only those leaves the end alone, and reports it. Storing that time would have changed the layout of every task's record.

**Test.** `deleted-slice-blocks-the-file`, with `helper` and with `end`.
