# A slow Helper never finished a large job

**Found by.** A model tester, on release 0.6.0.

**How it showed.** A stand-in for other software needed 100 s for a job, and began anew with each send. The Leader hung
up after 80 s each time.

**Cause.** A job's timeout stopped doubling at 80 s.

**Fix.** If other software has had a job for a minute, and answers it or still gives its keys, the task's next sends get
twice that time, without a bound. An outage does not lengthen it, and it lapses once no job is long.

**Cost.** If a path loses only jobs, then after its repair one may wait for as long again as the fault lasted. `task
pause` or a new link ends that wait. A new leader of the lane learns the time afresh.

**Wrong guess.** That a longer timeout was enough. The simulator showed a lost job holding its task's only place in a
narrow window. So a job may now start beside those that have run for two minutes. `job_refused` came late too, so a
long send that fails is compared with a test job at once.

**Test.** `tests/cases/partners/slow-helper-never-finishes-a-large-job`.
