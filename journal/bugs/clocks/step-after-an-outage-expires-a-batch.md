# A step of the clocks after an outage expired a batch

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
now waits in both. That case, with `--reboot`, lets the ten minutes pass, and still demands that every new report is in a result.

Setting the doubtful batch aside and filling another would spare the wait. It was not built: collectors take batches in the order of
their numbers, so they would wait for the doubtful one anyway.

**Cost.** It needs format 7. After an outage and a reboot in which the filling batch has really expired, new reports wait ten minutes, and until the
Helper gives its time.

**Fixed: the order of the corrections.** A model tester saw `--both-fast` fail in four runs of six. The case corrected both operators' clocks
at once. If the Leader's falls first, it sends the report that is dated a year ahead, and the Helper counts it. Neither then releases that
batch before its date, so it expires with its 99 honest reports. The case now has one run for each order.

The plain rule, no place for a report that is over five minutes ahead of the Leader's clocks, would leave a second way. If no batch is filling while
both are fast, the report begins one, and the honest reports join it after the correction. So a report gets a place only once a batch that holds it
could be released, by the same time that has surely passed. After a long stop and a reboot, new reports can therefore wait ten minutes for a place. Their
batch waited as long for its release before. Clocks that are ahead at both operators for over ten minutes are believed, as everywhere.

**Test.** `step-after-an-outage-expires-a-batch`, also with `--starts-fast`, `--both-fast` and `--leader-first`,
`a_report_that_both_operators_fast_clocks_let_in_holds_up_no_selected_batch`, and `a_step_just_after_an_outage_is_seen`.
