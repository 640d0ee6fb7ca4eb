# Nothing counted with a DAP-18 Helper that deferred for long

**Found by** a model tester. A front for a real Helper hid everything of splitsum's, and answered each job with an empty 200,
`Location` and `Retry-After`, as the draft's example does. Each answer was ready at once.

**How it showed.** With a `Retry-After` of 90 or 300 s the Leader never polled and sent no real job, so acknowledged reports stayed
pending. With 5 s, 200 reports took 99 s, and `task link` and `task check` failed.

**Cause.** `converse`, in `aggregator/src/leader/peer/client.rs`, gave up without a poll if `Retry-After` passed the call's deadline
of at most 80 s. A real job would have been answered when it was sent again. But each test job has a new ID, so none was ever
answered, and no job goes before one is.

**Fix** (`peer/deferrals.rs`). Polls start after 250 ms, and their gaps double until they reach `Retry-After`. Jobs, their tests and
shares are polled for beyond the call's deadline: for twice the `Retry-After`, or twice the task's longest recent wait. So a wait that
runs out doubles the next, and any delay is outlasted in the end. A wait of over 80 s ends when the task is paused, repaired or linked
anew.

**Not taken.** Keeping an unanswered test for the next attempt. An attempt needs several tests in a row, and each must be fresh. Nor
polling for ever, since the Helper may have lost the job, and no alarm would be raised.

**A fault of that fix,** found by a model tester. An address that answered everything with an empty 200 was polled for ever longer,
though another worked. An empty reply with no `Location` cannot be polled, and now fails at once.
`an_address_that_answers_with_an_empty_page_is_not_polled` pins it.

**Cost.** About nine polls before a `Retry-After` of 90 s has passed. With a Helper that really takes minutes, each job waits that long
for each of its tests too, and `task check` reports that the answer is not ready.

**Test.** The case `deferring-helper-never-counts`, and `a_helper_that_defers_every_answer_for_minutes_has_its_reports_counted` in the
simulator.
