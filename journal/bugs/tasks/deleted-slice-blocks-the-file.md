# A deleted slice made `task apply` refuse the whole file

**Found by** a model tester, before release 0.9.0.

**How it showed.** In two ways, both new since 0.8.0. The Helper had deleted a pruned slice, and the entry's `keep_results` changed. Or the
entry had `ends_after`, its first launch's slices were deleted, and the file was unchanged.

**Cause.** The plan orders dropped slices too, and any refusal was fatal. And a version's lifetime is counted from the oldest slice that
is still held, while later slices have inherited the end.

**Fix.** A slice that has ended and left the file is skipped if it is refused, and so keeps its retention.

**Open.** The second stays. Without the first launch's time, such a file looks like one whose `ends_after` was raised, which must be refused.

**Test.** `deleted-slice-blocks-the-file`. It passes with `helper`, and is expected to fail with `end`.
