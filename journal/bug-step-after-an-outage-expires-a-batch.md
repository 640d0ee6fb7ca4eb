# A step of the clocks after an outage expired a batch

**Found by** a model tester, who tried to break an unreleased fix.

**How it showed.** The Leader was down for three minutes. Its clocks then stepped a year forward for 15 s, and one report
came. The filling batch of 90 became `batchInvalid`.

**Cause.** Control ended an overdue batch by a time that was not proven, so that reports after a long outage would not join
it. A node cannot tell an outage from clocks that are fast.

**Fix.** `TakeTimelyPlaces` carries two times. A batch ends only by proven time. While only the clocks say that it has
expired, new jobs wait with `reports_held`. That also covers a Leader that starts on fast clocks. Batch numbers no longer
follow a step just after an outage either.

**What remains.** At first a task waited ten minutes after a real outage, which `outage-fills-an-expired-batch` does not allow. So
the time at a node's start is believed if the Helper's is as late. A Leader that starts while both operators' clocks are ahead
still ends the batch, and `--both-fast` is expected to fail.

**Cost.** It needs format 7.

**Test.** `step-after-an-outage-expires-a-batch`, also with `--starts-fast`, and `a_step_just_after_an_outage_is_seen`.
