# The other operator can cost acknowledged reports

**Found by** a model, reading the code in an earlier round.

**How it showed.** Reports from before the Helper's start are dropped when their IDs expire, unless that start is
lifted. A Leader of other software that abandons a counted job loses that job's buckets.

A Janus Leader also abandons a job that it cannot send within its own timeout. And an earlier Leader that goes on sending
jobs after a move spoils the new one's buckets, which a run on real processes confirmed.

**Cause.** Each is another server's decision, and DAP has no request that undoes it.

**Why there is no fix.**

- Only the Leader has the other share of an abandoned job, so the Helper cannot count for it. Nor can it leave the job out: nothing tells it which
  job was abandoned, and a Leader that could choose among its jobs could take the difference of two sums.
- The Helper already reads a job for as long as it keeps arriving. A sender's timeout is the sender's.
- Reports from before the Helper's start cannot wait for ever. Once their IDs are forgotten, no Helper can tell them from replays. They show in the ledger.
- Two Leaders with one token are one Leader to the Helper. `key rotate-peer --overlap 0s` shuts the earlier one out. A name for each Leader
  in a header would not do: other software sends none and a proxy can strip it, so the Helper would have to take jobs that have no name.

**Test.** `held_reports_show_in_the_ledger_once_their_ids_expire`, in `crates/lab/tests/sim/starts.rs`.
`a_counted_job_that_a_foreign_leader_abandons_spares_its_bucket` is expected to fail.
