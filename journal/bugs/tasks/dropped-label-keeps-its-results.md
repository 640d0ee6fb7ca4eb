# A dropped label kept its results for good

**Found by** a model tester, on release 0.8.0.

**How it showed.** An entry got `keep_results` after a label had been dropped. That label's slices kept theirs at both operators, and no command
could change that.

**Cause.** `task apply` visited only the slices that the file listed.

**Fix.** [The plan](../../decisions/planning-apply.md) goes by versions, and gives every held slice the entry's retention and end.

**Test.** `a_run_that_is_cut_after_any_step_and_repeated_ends_like_an_uncut_one`.
