# After `recover control`, a kept lane holds up an hour that was collected meanwhile (open)

**Found by** a model tester of the fix that keeps the lanes which a recovered control had not heard of. That fix caused it, and is kept, since those lanes' reports were lost without it.

**How it shows.** A voter is down while a triple joins and an hour is collected. Control is recovered on that voter. Collecting the hour again waits, with no alarm.

**Cause,** by reading. Control has forgotten the result, and seals the hour anew. The kept lanes know it as collected, and answer that its sums are gone, even if they never had any.
The batch's driver takes that for a batch that is still draining.

**Not fixed,** for lack of time. The batch could fail, or raise an alarm, if control still has no result.

**Test.** `tests/cases/kept-lane-hangs-a-collected-hour`, which may fail.
