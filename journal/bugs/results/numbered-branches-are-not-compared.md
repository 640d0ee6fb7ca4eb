# Branches of unequal size in a `batch_size` task got no comparison

**Found by** a model tester, before 0.9.0. Ten of eleven hours had both branches, and a rise from 10% to 50% gave no change.

**Cause.** Numbered batches that cross a bucket's edge chain into one run. The smaller branch is always behind, so the run's ends never agreed.

**Fix.** The batches that touch the time that both have are compared, as joined ones, with a mark.

**Test.** `numbered_batches_are_compared_as_far_as_the_slower_branch_has_come`.
