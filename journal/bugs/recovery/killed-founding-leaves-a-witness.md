# A founding that was killed could not be run again

**Found by** CI, in the fix for unreadable witnesses. No release had it.

**Cause.** The killed `init` had written a witness under its storage key. The second made a new key, and now refused a witness that
it could not read.

**Fix.** Whatever writes a new storage key deletes the witness beside it. One in a `witness_dir` is named after its key already.

**Test.** `a_founding_that_was_killed_can_be_run_again_but_a_whole_node_is_never_emptied`, which failed 48 of 48 runs without it.
