# The other operator can cost acknowledged reports

**Found by** a model, reading the code in an earlier round.

**How it showed.** Reports from before the Helper's start are dropped when their IDs expire, unless that start is
lifted. A Leader of other software that abandons a counted job loses that job's buckets.

**Cause.** Both are the other operator's decision, and DAP has no request that undoes either.

**Fix.** None. The first shows in the ledger, for queued reports and for open jobs alike.

**Cost.** None.

**Test.** `held_reports_show_in_the_ledger_once_their_ids_expire`, in `crates/lab/tests/sim/starts.rs`.
`a_job_that_a_foreign_leader_abandons_spares_its_bucket`, in `foreign_helper/proxies.rs`, is expected to fail.
