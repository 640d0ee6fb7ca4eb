# An impatient outbox never got its queue over a slow link

**Found by** a model tester, before 0.7.0.

**How it showed.** At 150 kbit/s and with a patience of 10 s, each flush of a page sent the same 512 KB for 15 s, and settled nothing.

**Cause.** The first timeout used up the patience, and the next flush's client knew nothing of it.

**Fix.** Each flush's rounds grow from 64 KB to 1 MB, so it settles some values on a link of about 40 kbit/s or more.

**Cost.** A long queue takes two more requests and rewrites. `upload --timeout 10s` has no rounds, and by reading still needs a
longer timeout on such a link.

**Test.** `tests/cases/packages/impatient-outbox-never-crosses-a-slow-link`, and `each_impatient_flush_settles_some_values_though_long_requests_fail`.
