# One job that always gets 500 holds up its task in that lane (open)

**Found by** a model tester, with a real Janus 0.7.135. 0.4.0 was not tried.

**How it shows.** Janus answers a job of reports older than its `report_expiry_age` once, and each repeat of its ID with 500, until its garbage collector has run. So after one
lost reply, to the job or to its [fence](bug-refusal-splits-counted-job.md), the task's newer reports stay pending too, under `helper_unavailable`. No total is wrong.

**Cause.** The Leader takes a 500 for an outage. It slows the whole task, and each try goes to the oldest open job. Only a refused job makes way for others.

**Why it is open.** No fix has been tried. Letting a job that keeps failing make way too should mend it, but in a real outage that would open more jobs and put them in doubt.

**Test.** `foreign_helper::proxies::a_job_that_always_gets_500_holds_up_no_other` in the simulator, which is expected to fail.
