# The ledger called a bucket collected beside counts from before that

**Found by** a model tester's check of a record under faults. The Helper's ledger showed a bucket as collected with 1,378 reports, and a moment later with 1,386. The result was right.

**Cause.** The ledger read each group's counts, and then the buckets' states. A slow read gave old counts a newer state.

**Fix.** It reads the states first. Only an expiry is still taken from afterwards, since a group may have acted on it.

**Test.** `the_ledger_calls_no_bucket_collected_beside_counts_from_before_that`.
