# Nothing counts with a DAP-18 Helper that defers for long (open)

**Found by** a model tester. A front for a real Helper hid everything of splitsum's, and answered each job with an empty 200,
`Location` and `Retry-After`, as the draft's example does. Each answer was ready at once.

**How it shows.** With a `Retry-After` of 90 or 300 s the Leader never polls and sends no real job, so acknowledged reports stay
pending. The alarm is `helper_unavailable`, which says "the answer is not ready" and suggests `task withdraw`. In the tester's runs,
200 reports took 14 s with a `Retry-After` of 1 s, 99 s with 5 s, where `task link` and `task check` already failed, and ten
minutes with 30 s.

**Cause.** `converse`, in `aggregator/src/leader/peer/client.rs`, gives up without a poll if `Retry-After` passes the call's deadline,
and forgets the `Location`. That deadline is at most 80 s, and 2 or 3 s for some callers. A real job would be answered when it is
sent again. But each test job has a new ID, so none is ever answered, and no job goes before one is.

**No fix was tried.** The tester suggests polling before the deadline, and keeping an unanswered test job for the next attempt.

**Test.** The case `deferring-helper-never-counts`, which is expected to fail. It failed both of two runs, and its control passed.
