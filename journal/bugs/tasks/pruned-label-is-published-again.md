# A pruned label was published again

**Found by** a model tester, on release 0.8.0.

**How it showed.** A task with `ends_after` listed a pruned label again. The run succeeded, and the public file sent that label's installs to the
ended slice, where they had counted as `other`.

**Cause.** Any ended task passed if its entry had `ends_after`, or a new `keep_results`.

**Fix.** An ended slice passes only if its whole version has ended.

**Test.** `a_run_that_is_cut_after_any_step_and_repeated_ends_like_an_uncut_one`.
