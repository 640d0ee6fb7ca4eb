# After `recover control`, a kept lane held up an hour that was collected meanwhile

**Found by** a model tester of the fix that keeps the lanes which a recovered control had not heard of. That fix caused it, and is kept, since those lanes' reports were lost without it.

**How it shows.** A voter is down while a triple joins and an hour is collected. Control is recovered on that voter. Collecting the hour again waits, with no alarm.

**Cause.** Control has forgotten the result, and seals the hour anew. The kept lanes know it as collected, and answer that its sums are gone, even if they never had any.
The batch's driver takes that for a batch that is still draining.

**Fix.** If a lane knows the batch as collected, and control still waits for it, the result is lost. The driver then raises `batch_refused`, and from format 5 fails the batch with `batchInvalid`, so a follower skips it.

**A fault in the first fix.** A lane that had counted none of the batch answered with zero, so that the hour could be collected again. A model tester then had both operators recover on voters that had missed one report.
The hour was released a second time, and the difference was that client's measurement. The kept lanes were the only ones to know of the first release, so the zero answer was taken out.

**What remains (open).** That tester read that a Helper whose control has forgotten a batch, and whose shards have not, answers as in an outage for good. The simulator shows so in
`a_batch_that_the_helper_has_forgotten_fails`, which is expected to fail. Calling the batch expired there has not been tried. A follower also names any `batchInvalid` as an expiry, and `task cancel` does not end the alarm.

**Cost.** Such an hour cannot be collected again, even if the old lanes still have all its sums. The alarm lasts until the batch expires.

**Tests.** The case `kept-lane-hangs-a-collected-hour`, and the other two in the simulator's `forgotten.rs`.

**Later.** `a_batch_that_the_helper_has_forgotten_fails` passes.
