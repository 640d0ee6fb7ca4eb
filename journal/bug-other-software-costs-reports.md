# Open: other software can cost reports

**Found by** a model, among the limits of release 0.6.0.

**Why it is open.** Each was checked again by reading, and all remain, since each needs the other program to act differently.
Only the Helper can see a crafted `sumvec` report's fault before it counts it. Only the collector can see damage to a share,
by which time the Helper may refuse another. Only a Leader that abandons a job has its shares of it. A task or a clock can
change between any test and its job, and DAP makes the verdicts final. Another client's belief in an empty success never
reaches splitsum.

**Test.** `changed-task-costs-a-job`, expected to fail. The manual's limits name a test that bounds each of the others.
