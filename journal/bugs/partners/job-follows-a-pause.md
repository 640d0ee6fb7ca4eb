# A job was sent after `task pause` had returned

**Found by** a model, from a model tester's lead, and shown on real processes.

**How it showed.** The Helper was slow to answer a test. `task pause` returned meanwhile, and the job was sent once the test had passed. A pause is what
the manual prescribes before [a Helper is repaired](../other/passed-test-outlives-repair.md).

**Cause.** An attempt looked for a pause only as it began, and only in its node's copy of the metadata.

**Fix.** It looks again as its last step before the job goes. Until the node has seen the Helper accept a report, which ends all repairs, it first reads control.

A second model tester showed that a job whose send hung still went on to the Helper's next address. Each further send now looks at the node's copy.

**What a pause cannot do.** It recalls no job that is already on its way, or whose next send comes before its node has heard. A node that gets no answer from control in 1 s goes by its copy, since jobs go on without control.

**Cost.** One read of control for each job of a task until the node has seen one accepted.

**Tests.** The cases `job-follows-a-pause` and `job-fails-over-after-a-pause`.
