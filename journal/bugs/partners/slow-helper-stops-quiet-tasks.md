# A slow Helper stopped quiet tasks

**Found by** a model tester, on release 0.8.0.

**How it showed.** Among 70 tasks, with each of the Helper's replies taking 12 s, none of 100 reports counted in 206 s. Among 60 tasks they all did.

**Cause.** The empty bundle that opens a line always had 10 s. A timeout grows with failures and with slow answers, but it was given no failures, and no answer came in time.

**Fix.** Its time doubles whenever a request on that line has run out of its own, up to the 80 s that a single job gets. A refused connection doubles nothing.

**Cost.** If a path swallows requests for minutes and is then mended, bundles resume up to 80 s later, as single jobs do. That was 10 s.

**Test.** `bundles_wait_as_long_for_a_slow_helper_as_single_jobs_do`.
