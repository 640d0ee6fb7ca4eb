# A step of the clocks after an outage expired a batch (partly open)

**Found by** a model tester, who tried to break an unreleased fix.

**How it showed.** The Leader was down for three minutes. Its clocks then stepped a year forward for 15 s, and one report
came. The filling batch of 90 became `batchInvalid`.

**Cause.** Control ended an overdue batch by a time that was not proven, so that reports after a long outage would not join
it. A node cannot tell an outage from clocks that are fast.

**Fix.** `TakeTimelyPlaces` carries two times. A batch ends only by proven time. While only the clocks say that it has
expired, new jobs wait with `reports_held`. That also covers a Leader that starts on fast clocks. Batch numbers no longer
follow a step just after an outage either.

**A shortcut, taken out.** With that fix a task waited ten minutes after a real outage, which `outage-fills-an-expired-batch` did not
allow. So 0.7.0 believed the time at a node's start if the Helper's was as late. A Leader that started while both operators' clocks
were ahead then still ended the batch, for good. The two situations look alike to it, and only one of its choices can be undone, so it
now waits in both. That case lets the ten minutes pass, and still demands that every new report is in a result.

Setting the doubtful batch aside and filling another would spare the wait. It was not built: collectors take batches in the order of
their numbers, so they would wait for the doubtful one anyway.

**Cost.** It needs format 7. After an outage in which the filling batch has really expired, new reports wait ten minutes, and until the
Helper gives its time.

**Open: the order of the corrections.** A model tester saw `--both-fast` fail in four runs of six. The case corrected both operators' clocks
at once. If the Leader's falls first, it sends the report that is dated a year ahead, and the Helper counts it. Neither then releases that
batch before its date, so it expires with its 99 honest reports. The case now has one run for each order, and `--leader-first` is expected to
fail. The Leader should give no place to a report that is over five minutes ahead of its own time. That has not been tried.

**Test.** `step-after-an-outage-expires-a-batch`, also with `--starts-fast` and `--both-fast`, and `a_step_just_after_an_outage_is_seen`.
