# Another task's jobs hid the alarm for a stalled one
**Found by** the simulator, when the step to format 9 moved its seeded draws.

**How it showed.** A task that control had forgotten failed 278 attempts in a row, and no alarm named the way out.

**Cause.** A lane had one watch for attempts that fail within the cluster, and any other outcome of any task's attempt started it afresh. The
test had passed only because its two tasks' jobs fell into different lanes.

**Fix.** The watch follows the first task that fails, until an attempt of that task ends otherwise, or it has no more work in the lane.

**Test.** `a_forgotten_task_s_runs_and_sent_jobs_can_be_dropped_and_another_s_stay`.
