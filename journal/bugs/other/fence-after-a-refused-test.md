# A splitsum Helper at format 4 could be sent a fence

**Found by** the simulator, in 2 of 1,600 seeds, once a model that checked its changes had asked for the rule to be asserted. No release has it, and neither seed lost a report.

**Cause.** The Leader took any test that did not describe the task for one of other software. A test that a proxy refuses describes nothing either. At 0.4.0, a
[fence](../partners/refusal-splits-counted-job.md) that overtakes its job has that job's reports called replays.

**What failed.** A first attempt allowed no fence after any test that left the parameters unknown, which under DAP-09 is every one, and the fence's own test failed.
The second allowed none after a refused test, and split the job without one. A model tester then lost an hour with a real Janus, behind a proxy that passed jobs and tests on
and called them invalid. "It shows nothing" had been taken for "it is safe".

**Fix.** Every release of splitsum gives a digest of spans with its keys, and refuses no test. So if a test is refused at such a Helper, a proxy did it, and no job is changed until
tests pass. Any other Helper is fenced.

A second model tester found that a working task kept its old finding, so a counted job was still split at 0.4.0. There a fresh test must now pass before each change.
`nor_does_it_there_once_the_task_has_worked` pins it.

**Cost.** A test job for each split at such a Helper. At a splitsum Helper that does not vouch, a job that is too large waits too while tests are refused. Behind a proxy that strips its headers, 0.4.0 passes for other software, as it always has.

**Tests.** The simulator's assertion "a splitsum Helper is sent a fence", which seeds 1088 and 1381 failed. In `foreign_helper/proxies.rs`, `nor_does_one_that_extends_to_tests`,
`nor_does_that_at_a_splitsum_helper_that_does_not_vouch` and `there_a_job_is_split_once_tests_pass_again`.

The same mistake was [made elsewhere](refused-test-taken-for-an-answer.md).
