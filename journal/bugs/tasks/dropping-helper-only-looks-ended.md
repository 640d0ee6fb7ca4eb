# A Helper that dropped every report was sent the backlog

**Found by** a model, reviewing the fix for DAP-21's end.

**How it showed.** While a Helper of other software said `report_dropped` of everything, the Leader sent it the waiting
reports.

**Cause.** Under DAP-21 that verdict on a test [was taken for the end of the task](../partners/dap-21-end-is-not-seen.md). And under
any draft, the test before a job took it to mean that the job's reports were too old.

**Fix.** Either reading now needs a test of another date that the Helper verifies: an earlier one for an end, and one of the
present for an age. After a known end, which this fix at first left out, a test of some date before the end must not be dropped.
Otherwise the reports wait, with an alarm.

**Cost.** A few more tests while reports are dropped. A DAP-21 Helper that drops even earlier reports after its end pauses
the task, and does not end it. If a Helper drops everything for good after a known end, reports wait until their IDs expire.

**Test.** `dropping-helper-only-looks-ended`, also with `--dap18` and `--ended`.
