# A long job's timeout grew without end

**Found by** a model tester, by reading. No release had it.

**Cause.** It doubled whenever a Helper of other software gave its keys but no answer. After four days of lost requests, the
last could be awaited for four more, and its reports pass their age.

**Fix.** It stops at an hour.

**Cost.** A Helper that needs over an hour for one request, and starts over with each, never finishes it. Deferred answers
have their own allowance.

**Test.** `a_job_whose_sends_have_been_lost_for_days_is_still_sent_every_hour`, of the timeout alone.
