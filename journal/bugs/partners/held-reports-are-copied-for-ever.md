# Held reports were copied for ever

**Found by** a model tester, on release 0.8.0.

**How it showed.** Fifty reports waited for a task's start, spread through 400 MB that had counted. With no uploads, each of the Leader's nodes wrote 52 to 210 MB a
second, and kept 480 to 630 MB of log.

**Cause.** A successor keeps all of its parent's stretches, and a move copied them all. But the backlog counted only the job's own share. So after each move the log
still seemed to be mostly finished, and worth moving. Halves, the rest of a job that was cut or sifted, and retries of any kind had the same fault.

**Fix.** From format 9, a job that has never been sent is moved without the other reports (`MoveMembers`). For any other job, the backlog counts all that its stretches
keep on disk, once for the jobs that share them. So the backlog is always what a move would leave, and so are the partners' shares of the disks.

Such a move changes the reports' positions. An attempt that had loaded the job before it could then retry the wrong reports, so the job gets a new ID, as halves do.
That is why a job that may have been sent keeps everything. Keeping the old positions would need another layout for jobs.

**Cost.** Below format 9, and for a job in doubt, the finished reports stay on disk until the wait ends. From format 9 they count towards the partner's share.
Below it only the query that judges moves counts them, since the others must answer as 0.8.0 does.

**Tests.** `held_reports_among_many_that_have_counted_are_not_copied_again_and_again`, `the_halves_of_a_job_are_each_copied_without_the_other_s_reports` and
`only_an_unsent_job_sheds_other_reports_and_no_earlier_attempt_can_then_end_it`.
