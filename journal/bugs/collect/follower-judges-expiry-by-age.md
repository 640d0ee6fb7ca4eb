# A follower judged an expiry by the bucket's age

Found by a model tester, working on the clients, and another working on the design.

**How it showed.** It skipped an old hour that the Helper had refused once, and exited at a recent one that `task start
--expire-earlier` had expired.

**Cause.** `batchInvalid` meant expiry for a bucket over a day old, and an error for any other.

**Fix.** A refusal with the stage `closed` is the Helper's, and is waited out. Any other must be heard twice, 13 s apart,
before anything is skipped, since a Leader on 0.4.0 passes on one refusal for 10 s. A run of expired buckets shares one wait.
If the task's ID does not bind its precision, a recent expiry also needs a later bucket to be taken, since a wrong precision
makes every bucket invalid.

**Cost.** 13 s for each run of skipped buckets. A follower waits where it used to exit at a batch that the Helper calls too
small.

**Test.** `a_follower_skips_hours_that_expired_early_and_none_that_was_refused_once`.
