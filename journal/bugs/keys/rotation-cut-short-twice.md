# A shared credential's rotation, cut short twice, left tasks behind

Found by a model tester, checking the fixes of this release.

**How it showed.** The third run exited with 0, and 5 of 12 tasks kept the first run's token, which was in no file.

**Cause.** The tasks that share a credential were found by its token and the staged one, and the second run had overwritten
the first's.

**Fix.** The hash of each staged token is kept in a file beside it, before it is overwritten, until a rotation ends.

**Cost.** One more file after an interruption.

**Test.** `a_shared_credential_s_rotation_that_was_cut_short_twice_is_finished_for_every_task`.
