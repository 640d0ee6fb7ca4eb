# After `recover control`, a kept lane held up an hour that was collected meanwhile

**Found by** a model tester of the fix that keeps the lanes which a recovered control had not heard of. That fix caused it, and is kept, since those lanes' reports were lost without it.

**How it shows.** A voter is down while a triple joins and an hour is collected. Control is recovered on that voter. Collecting the hour again waits, with no alarm.

**Cause.** Control has forgotten the result, and seals the hour anew. The kept lanes know it as collected, and answer that its sums are gone, even if they never had any.
The batch's driver takes that for a batch that is still draining.

**Fix.** From format 5, a group that has counted no report of a collected interval answers with zero, since it has deleted nothing. The Helper still checks the count and the checksum.
If a lane has deleted sums, and control still waits for the batch, the result is lost. The driver then raises `batch_refused`, and fails the batch with `batchInvalid`, so a follower skips it.

**Cost.** That alarm lasts until the batch expires.

**Tests.** The case `kept-lane-hangs-a-collected-hour`, and the two in the simulator's `forgotten.rs`.
