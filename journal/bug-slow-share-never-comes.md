# A share that took the Helper over 20 s never came

Found by a model tester, with Janus 0.7.135 as the Helper.

**How it showed.** For two weeks of one-minute buckets, Janus needs over 20 s to give its share, and it drops the work when
its caller hangs up. The Leader hung up at 20 s each time. The batch was never released, and every narrower interval got
`batchOverlap`.

**Cause.** The time for a share was fixed.

**Fix.** For a Helper that is not known to be splitsum, a batch's time doubles whenever it runs out. It starts
at 20 s again when control gets another leader.

The first fix stopped doubling at 640 s, so a slower Helper still never gave its share. From there on the time now doubles only if
the Helper still gives its keys, which tells work from an outage. So that such a wait cannot outlast a repair, a call of over 80 s
ends when `task link` changes the addresses.

**What failed.** Doubling for every Helper slowed the recovery from lost replies, and
`a_batch_that_was_refused_and_then_released_unheard_outlives_its_first_bucket_and_is_cut_by_no_start` failed. splitsum's
Helper only reads stored sums, so it keeps its 20 s.

**Cost.** After an outage in which requests to other software hang, a batch may wait up to 640 s more for each address, where it
waited 20 s. If only its shares hung, and not its keys, that may be as long as they had hung. Meanwhile it holds one of its task's eight places for retries.

**Test.** `a_share_that_always_takes_a_minute_is_waited_for`, `a_share_that_always_takes_a_quarter_of_an_hour_is_waited_for` and
`a_new_link_ends_a_long_wait_for_the_old_one`.
