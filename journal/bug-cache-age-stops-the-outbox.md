# A cache's `Age` stopped an outbox with a right clock (partly open)

**Found by** a model tester, in 0.7.0. Behind a cache that sends `Age` with the present `Date`, as nginx does before another cache, the outbox said that the
clocks differed by that age, and sent nothing.

**Cause.** `server_time` added the two, which is right only for a cache that keeps the first `Date`.

**Fix.** The time is known to lie between `Date` and that sum, and the device's date must fit some time in between. A clock that is wrong by less than the age
can now pass. The one value that goes first then finds that out.

**Tests.** `cache-age-stops-the-outbox`, and `a_cache_s_age_does_not_stop_a_right_clock_whether_or_not_it_renews_the_date`.

**Open, and caused by this fix.** A model tester put a correct cache, with an old `Date` and an `Age` of three hours, before a Leader of other
software. A device that was two hours behind lay within the range, and lost one value with each flush, which it reported. Asking with
`Cache-Control: no-cache` was not tried. (`cache-age-admits-a-slow-clock`)
