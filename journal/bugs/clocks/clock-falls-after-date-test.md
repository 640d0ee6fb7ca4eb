# A foreign Helper's clock could fall back just after a test of dates

**Found by** a model, reading the code in an earlier round.

**How it showed.** It was not run. A Helper that remembers the IDs of reports that it has called too early would then
call them replays.

**Cause.** A passed test was trusted for five seconds.

**Fix.** It now serves only the jobs that were waiting for it. A clock that falls back between that test and its job
still costs those reports, which show in the ledger. No Leader can close that gap, since only the Helper knows its time
when the job arrives. A test with a later date would only raise the five minutes. Nor can the Leader mend it afterwards: that
Helper has used up the report's ID, and the client's ciphertext is bound to that ID, so the report cannot be sent under another.

**Cost.** With another Helper, up to one more test job for each round of real ones.

**Test.** `a_verdict_covers_the_dates_beyond_it_for_a_while`, in `crates/aggregator/src/leader/aggregation/dates.rs`.
`no_report_is_called_too_early_by_a_clock_that_falls_while_its_job_is_on_the_way` is expected to fail.
