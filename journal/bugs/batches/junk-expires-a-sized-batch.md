# An invalid old report expired a batch of new ones

Found by a model tester, on release 0.6.0.

**How it showed.** A batch had nine valid reports. An invalid one came, dated a week ago, and the task was quiet for a
day. The batch then expired.

**Cause.** Places were given back only when somebody needed them. Control took the closed job for one that was still in
doubt, and ended the batch with that job's first report.

**Fix.** Each lane's leader settles its jobs' places within a second, and all tasks' when it takes over. From format 7,
a job that waits is dated by the latest report that it keeps, since only that one's expiry drops it.

**What was turned down, or remains.** A job that expires whole while it is in doubt still ends its batch, since the
Helper may have counted it. Seed 40010 of `story_of_options` fails with "2 batches are left unfilled", which seems to be this. The earlier of the
two holds no valid report, and a job that had places in it has expired unsent. The check of the ledgers allows for that, and the count of unfilled
batches does not. That check is unchanged.

**Cost.** One read of control a second for each lane that holds places. One more entry there for a job of several
buckets.

**Test.** `tests/cases/batches/junk-expires-a-sized-batch`, and `old_junk_that_expires_in_a_waiting_job_does_not_end_its_batch`
in the simulator.
