# A cache's `Age` stopped an outbox with a right clock

**Found by** a model tester, in 0.7.0. Behind a cache that sends `Age` with the present `Date`, as nginx does before another cache, the outbox said that the
clocks differed by that age, and sent nothing.

**Cause.** `server_time` added the two, which is right only for a cache that keeps the first `Date`.

**Fix.** The time is known to lie between `Date` and that sum, and the device's date must fit some time in between. A clock that is wrong by less than the age
can now pass. The one value that goes first then finds that out.

**Tests.** `cache-age-stops-the-outbox`, and `a_cache_s_age_does_not_stop_a_right_clock_whether_or_not_it_renews_the_date`.

**That fix let a slow clock through.** A model tester put a correct cache, with an old `Date` and an `Age` of three hours, before a Leader of other
software. A device that was two hours behind lay within the range, and lost one value with each flush, which it reported.

| Option | Verdict |
|---|---|
| Ask with `Cache-Control: no-cache` | A cache may ignore it, and a browser would first need the Leader's leave for that header. |
| A random query | A cache may leave queries out of its keys, as the one in the test does. |
| Accept only the two ends of the range | A clock that is behind by just the age still passes. |
| The Helper's `Date` | The Helper would see each flush. |
| Ask for a random path, and read the `Date` of its 404 | Chosen. No cache has it. It is asked only if the two ends disagree about the date. |

If that brings no `Date`, the cache is taken to follow RFC 9111. Behind one that does not, a right clock then waits, and loses nothing.

**Tests.** `cache-age-admits-a-slow-clock`, and `a_cache_s_age_does_not_admit_a_clock_that_is_behind_by_as_much_or_less`.
