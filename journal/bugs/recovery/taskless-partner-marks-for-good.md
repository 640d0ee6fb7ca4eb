# A partner with no task left every result marked for good

- **Found by** a model tester, on release 0.8.0.
- **How it showed.** A partner exposed old disks while it had no task, or had its tasks deleted under 0.7.0. Every later result was
  marked, with no alarm, and `task recover` found nothing.
- **Cause.** The mark went by partners, and the alarm and `task recover` by tasks.
- **Fix.** All three go by partners. From format 9 the mark on other partners' results has a date, like that of any rollback, so it
  ends by itself.
- **Test.** `a_partner_with_no_task_that_exposes_old_disks_raises_the_alarm_and_marks_no_later_bucket`,
  `an_old_copy_that_was_exposed_before_the_raise_marks_no_later_bucket`.
