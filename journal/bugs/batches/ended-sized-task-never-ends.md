# A follower never ended once a sized task's last batch had expired

Found by a model tester, on release 0.6.0.

**How it showed.** An ended task's three reports expired before any collector asked. A follower then waited for good.

**Cause.** Their job's places had never been given back, so reports seemed to be under way.

**Fix.** Places are [settled when a job ends](junk-expires-a-sized-batch.md), and
[also once their batch has expired](expired-batch-keeps-its-places.md).

**Cost.** None beyond those fixes'.

**Test.** `tests/cases/batches/ended-sized-task-never-ends`.
