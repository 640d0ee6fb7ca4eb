# The Leader missed its Helper's end

**Found by** model testers, working on tasks and on a record of clients' requests.

**How it showed.** After one 429 to a poll, one 403 to a test, or beside a task with another authority, the Leader went
on acknowledging uploads that the Helper then rejected.

**Cause.** Any reply without a digest stopped polls for a minute, any refusal settled a test, and tasks shared a poll by
their addresses alone.

**Fix.** Polls are shared by addresses and authority. Only an answer that describes the task settles a test. A Helper
that has once described it is polled each second, and tested every three while its digest does not arrive. One case
stays open: while the Helper cannot be reached, nothing can tell the Leader of an end, and refusing uploads during every
outage would be worse. Those reports show in the ledger as rejected.

**Why that case has no fix.** The Leader cannot tell an outage with an end from one without, and must take uploads in the
second. So it takes them in both, and only the Helper could save them, by counting reports from after its end. It could
put its end off until the Leader has heard, but then an operator could not stop a task without the other's help, and a
Leader that stayed away could go on dating reports after it. The Helper does allow
[five minutes](../clocks/end-rejects-reports-dated-ahead.md). Nor can the Leader ask at the URL that clients use: after a move, the old Helper may be there
with an end of its own. Later reports are not miscounted: they end as rejected.

**Cost.** Other Helpers get one test of each task from each new leader of control.

**Test.** `the_helpers_end_is_heard_after_a_poll_was_refused`, `the_helpers_end_is_heard_after_a_test_was_refused`,
`the_helpers_end_is_heard_through_a_proxy_that_strips_its_digest`, in `crates/lab/tests/sim/foreign_helper/spans.rs`.
`no_report_is_taken_after_the_end_of_a_helper_that_is_out_of_reach` is expected to fail.
