# The deadline alarm names a time 17 hours after the first reports may be dropped (new in a127c69d)

Found by a model tester, before 0.7.0. Its report:

Promise: alarms.md: `reports_held` "gives the deadline of any reports that have waited five minutes" and are near max_report_age.
Showed: the Helper is down, and five tasks wait. `status` says "reports_held for a, b, m, y, z ... the oldest may be dropped in 42h44m".
Task m's deadline is in 25h44m, and appears nowhere in `status` or `status --json`. An operator who goes by it would lose m's
acknowledged reports (I did not wait for the drop).
Cause: leader/deadlines.rs:58 puts the time only in each task's detail, and alarms of one kind are merged with the detail of the task
whose name comes first (crates/admin/src/status/alarms.rs:48). By reading, the same merge lets a deadline and the kind's other causes
(a lost key, a repair) hide each other.
How often: 2 of 2. --control (only m has reports) names the right time. It takes 7 minutes, since the alarm waits five.

**Fix.** Each warning gives the earliest deadline, and its task. At first that was only its own lane's. A lane that warns now
reads the others too, once a minute.

**Test.** `tests/cases/tasks/deadline-alarm-names-a-later-time`, and `each_warning_of_a_deadline_gives_the_earliest_in_any_lane`.

The new reads changed the simulator's draws, and `faults_while_ids_and_buckets_expire_break_no_promise` then failed. The Helper had
accepted eight reports of a batch, and its watermark had since passed their expiry. The Leader's lagged, and its ledger had seven
of them as dropped, so it called the batch short. The checker of ledgers allowed that, but the checker of refusals did not. That
now leaves out the buckets that have expired at the Helper, which can give no result.
