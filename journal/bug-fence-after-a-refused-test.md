# A splitsum Helper at format 4 could be sent a fence

**Found by** the simulator, in 2 of 1,600 seeds, once a model that checked its changes had asked for the rule to be asserted. No release has it, and neither seed lost a report.

**Cause.** The Leader took any test that did not describe the task for one of other software. A test that a proxy refuses describes nothing either. At 0.4.0, a
[fence](bug-refusal-splits-counted-job.md) that overtakes its job has that job's reports called replays.

**Fix.** A test that was refused allows no fence. A first attempt allowed none after any test that left the parameters unknown, which under DAP-09 is every one, and the fence's own test failed.

**Cost.** While a Helper of other software or its proxy calls tests invalid, a job is split without a fence, as it was before there was one.

**Test.** The simulator's assertion "a splitsum Helper is sent a fence", which seeds 1088 and 1381 failed.

The same mistake was [made elsewhere](bug-refused-test-taken-for-an-answer.md).
