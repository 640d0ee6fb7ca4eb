# A refused `task delete` has deleted some slices

**Found by** a model tester, before release 0.9.0.

**How it showed.** `task delete daily` exited with 1, since the task still took reports. Its pruned slice was gone, with its results. Release
0.8.0 does so too.

**Cause.** `Meant::each` has no trial, so each slice is judged as it is deleted.

**Fix.** `task delete` and `task withdraw` first ask about every slice, with a call that runs the same checks and changes nothing. A node of
0.8.0 lacks that call, so it is made from format 9 on. If a command is still refused for only some slices, it says that the others are done.

**Cost.** One more read of each slice's ledger, unless a deletion has `--drop-reports`.

**Test.** `refused-delete-deletes-some-slices`.
