# A passed test outlived a wrong repair of the Helper

**Found by** a model tester, working on tasks.

**How it showed.** After a trial upload, the Helper's operator repaired its side wrongly. The next 1,000 reports were
rejected or, with a wrong collector key, gave a result that did not decrypt.

**Cause.** A passed test stood for ever, though a Helper can be repaired until it accepts a report.

**Fix.** Until a node has seen the Helper accept a report, it tests before each job. Each job also carries the Leader's
parameters, and a splitsum Helper that can still be repaired refuses one that differs, which closes the gap between a
test and its job. A task now counts as working once a report has counted, and not once any job has been answered.

**What remains.** Other software and 0.4.0 ignore those parameters, and DAP has no request that makes a job depend on what a
test has found. A rejection is final, so the job that is on its way is lost. Sending fewer reports first would only shrink
the loss. `a_foreign_helper_that_is_repaired_wrongly_between_a_test_and_its_job_rejects_nothing` is expected to fail.

**Cost.** A few more test jobs while a task is new, and a header of about 300 bytes on each job.

**Test.** `a_helper_that_is_repaired_wrongly_after_a_test_has_passed_rejects_nothing`,
`a_helper_that_is_repaired_wrongly_while_a_job_is_on_its_way_refuses_it`, in
`crates/lab/tests/sim/foreign_helper/mismatch.rs`.
