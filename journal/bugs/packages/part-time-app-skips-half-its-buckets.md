# An app that ran each morning skipped half its days

**Found by** a model tester, in release 0.8.0.

**How it showed.** 20 installs sent 81 pings in 160 buckets of use, so a counter's mean was 1.9 for 1.

**Cause.** Each ping was due at a random time of its day, when such an app is mostly not running.

**Fix.** An app that returns after a twelfth of a bucket sends at once, if the ping's bucket has begun. That gave 160 of 160. Sending at each process's first tick
would also do, but would bring every install that cron starts each minute at midnight, and would miss a laptop that only sleeps. So the store has the last tick, roughly.

**Test.** `an_app_that_runs_early_each_day_sends_a_ping_each_day`.
