# One 400 counted as a passed test

**Found by** a model tester, working on a record of clients' requests.

**How it showed.** The Leader's verify key was wrong, and a test had shown that. A proxy damaged the next test, real
jobs went out, 1,000 reports were rejected, and the task could no longer be repaired.

**Cause.** A Helper may call all test jobs invalid, and one such reply was taken to show that.

**Fix.** It takes three in a row, and is never believed of a Helper that vouches or whose test has shown a difference.

**Cost.** None.

**Test.** `a_test_job_that_is_called_invalid_lets_no_report_past_a_known_difference`, in
`crates/lab/tests/sim/foreign_helper/mismatch.rs`.

**A fault in the first fix.** It took any dispute to show that the Helper answers tests, but a repair starts one too. A
model tester so stopped a task whose Helper calls all tests invalid.
`a_repair_does_not_stop_a_task_whose_helper_calls_all_tests_invalid` pins it.
