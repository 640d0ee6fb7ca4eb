# A refused `task delete` has deleted some slices

**Found by** a model tester, before release 0.9.0.

**How it showed.** `task delete daily` exited with 1, since the task still took reports. Its pruned slice was gone, with its results. Release
0.8.0 does so too.

**Cause.** `Meant::each` has no trial, so each slice is judged as it is deleted.

**Open.** No fix has been tried.

**Test.** `refused-delete-deletes-some-slices`, which is expected to fail.
