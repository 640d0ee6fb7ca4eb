# After a boot on slow clocks, no batch began

**Found by** a model tester, in [an unreleased fix](step-after-an-outage-expires-a-batch.md).

**How it showed.** The Leader started two years behind, and was corrected 5 s later. No report of a `batch_size` task then counted,
and there was no alarm.

**Cause.** Batch numbers went by the earliest reading since the start, even if that was before control's watermark.

**Fix.** That time is never earlier than the watermark at the start, counted on, unless the clocks are so now. It costs nothing.

**Test.** `boot-on-slow-clocks-stops-a-sized-task`.
