# A pruned label marked every later figure

**Found by** a model tester, on 0.8.0. `collect` of any later bucket also exited with 1.

**Cause.** The public file said when a slice was added, and not when it ended.

**Fix.** `task apply` writes the ends, also into the files of versions that it has pruned. A slice is due until then.

**Test.** The case `pruned-label-is-lacked-for-ever`.
