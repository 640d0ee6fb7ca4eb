# A cancelled job counted after all, and its earlier hour was lost

**Found by** a model tester, who tried to break the last repairs.

**How it showed.** A job held reports of two hours. A proxy refused it, the Helper cancelled it unseen, and the Leader
split it. The later hour was collected while the other half was delayed. Then the refused request arrived, and counted.
The Leader had 16 reports and the Helper 32, so the earlier hour got `batchMismatch` for good.

**Cause.** A job's gate was claimed under its latest bucket. Once that was collected, the shard answered `Collected`
without looking at the owner, and the job went on.

**Fix.** Gates are claimed under a task key that no task has, so no collection touches them. The word that records a
cancellation lasts until all of the job's buckets have expired (`aggregator/src/helper/gate.rs`).

**Not taken.** Reading the owner on `Collected` fails once the shard has forgotten the collected bucket's IDs. A claim
that names no bucket would keep every report ID of the same expiry for eight days. Refusing the job would be wrong for
another Leader's job that mixes a collected hour with open ones.

**Cost.** A busy Helper kept each job's three records for an hour after collection. It now keeps two for `max_report_age` and
a day, and one for `expire_after`, beside the two of the job's verdicts.

**Test.** `a_cancelled_job_stays_cancelled_once_its_latest_bucket_is_collected` in the simulator makes the job itself, so
it fails every time without the fix. The case `cancelled-job-counts-after-all` shows it on real processes.
