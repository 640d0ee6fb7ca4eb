# One quiet hour took an aligned day out of a comparison

**Found by** a model tester, before 0.9.0. A rise from 10% to 50% gave no change, and no mark.

**Cause.** Both branches' reports had to begin and end together. An empty bucket inside a batch was taken for a gap.

**Fix.** A stretch is compared if both branches' batches cover it, with their empty buckets. It counts as joined, and so is marked.

**Test.** `a_day_that_begins_with_a_quiet_hour_is_compared`.
