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

With no limit, one lost request could then hold a batch for as long as requests had hung before it, which a seed of the simulator
showed. Now, every 90 s, a request of 20 s is made beside a long one, and only its success counts.

**Cost.** A Helper that needs minutes also gets those brief requests, and drops their work. After an outage in which requests hang, a
batch waits up to 150 s more, where it waited 20 s. If the Helper needs over 20 s too, that is up to 640 s for each address or, if it
gave its keys meanwhile, as long as the outage was. The batch holds one of its task's eight places for retries until then.

**Test.** `a_share_that_always_takes_a_minute_is_waited_for`, `a_share_that_always_takes_a_quarter_of_an_hour_is_waited_for`,
`a_share_comes_soon_after_its_requests_have_been_lost_for_an_hour` and `a_new_link_ends_a_long_wait_for_the_old_one`.
