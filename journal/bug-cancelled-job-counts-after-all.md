# A cancelled job can count after all, and its earlier hour is lost (open)

**Found by** a model tester, who tried to break the last repairs. A job held reports of two hours. A proxy refused it, the
Helper cancelled it unseen, and the Leader split it. The later hour was collected while the other half was delayed. Then the
refused request arrived, and counted. The Leader had 16 reports and the Helper 32, so the earlier hour got `batchMismatch`
for good.

**Cause.** A job's gate is claimed under its latest bucket. Once that is collected, the shard answers `Collected` without
looking at the owner, and `Gate::enter` goes on for anything but `Lost` (`aggregator/src/helper/gate.rs`).

**No fix has been tried.** The gate could be claimed under no bucket, or its owner read on `Collected`. Refusing the job
outright would be wrong for another Leader's job that mixes a collected hour with open ones.

**Test.** `tests/cases/cancelled-job-counts-after-all`, which is expected to fail. What its job holds varies.
