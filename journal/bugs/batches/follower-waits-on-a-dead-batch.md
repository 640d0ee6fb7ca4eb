# A follower waited for good on a batch that had expired at the Helper

Found by a model tester, working on this round's fixes. A Helper's operator expired some empty days and lifted the start
again. A follower joined them to a day with reports, and waited on the Helper's `batchInvalid` until the Leader's own
expiry.

**Cause.** Every refusal by the Helper was marked as not final, unless the batch began before its present start.

**Fix.** A splitsum Helper puts a receipt on that refusal, since expiry is never undone. With a right receipt the Leader
passes it on at once and as final, and the follower drops the first bucket.

**Cost.** None. With another Helper, or one of 0.4.0, the follower still waits and says why, because a proxy could have
made the refusal up. Collecting the later buckets by hand frees it.

**Test.** `edges::an_expiry_that_the_helper_vouches_for_is_final_although_its_start_was_lifted` in the simulator.
`edges::an_expiry_at_a_foreign_helper_is_final` is expected to fail. No wait would make such a refusal proof, and a follower that
skipped a sound batch would leave a gap in its output for good.
