# One job that always gets 500 holds up its task in that lane

**Found by** a model tester, with a real Janus 0.7.135. 0.4.0 was not tried.

**How it shows.** Janus answers a job of reports older than its `report_expiry_age` once, and each repeat of its ID with 500, until its garbage collector has run. So after one
lost reply, to the job or to its [fence](../partners/refusal-splits-counted-job.md), the task's newer reports stay pending too, under `helper_unavailable`. No total is wrong.

**Cause.** The Leader takes a 500 for an outage. It slows the whole task, and each try goes to the oldest open job. Only a refused job makes way for others.

**Fix.** A job that gets 500 after eight failures counts as refused, so it comes after new jobs and is sent every ten seconds.

**What is left.** The job itself stays open, with its alarm, since the Helper may have counted it. Any other 5xx, or no reply, is still taken for an outage: making way then would put
more jobs in doubt in every real one.

**Cost.** In an outage that gives 500, a lane opens one more job in about 25 s. After it, such a job waits up to ten seconds.

**Tests.** In the simulator, `a_job_that_always_gets_500_holds_up_no_other` and `an_outage_puts_few_jobs_in_doubt_even_if_it_gives_500`.
`nor_does_one_that_always_gets_502` is expected to fail.

**Later.** A job that always fails holds up no other, whatever its status. `a_job_that_always_fails_holds_up_no_other_whatever_its_status` pins that.
