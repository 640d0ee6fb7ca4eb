# `--each` stopped at an expired bucket

Found by a model tester, on release 0.6.0.

**How it showed.** It printed none of the full hours that followed.

**Cause.** Only `invalidBatchSize` was taken to concern one bucket.

**Fix.** So are an invalid or mismatched batch, and one that has expired, is lost or was deleted. The command still
exits with 1.

**Cost.** None.

**Test.** `tests/cases/collect/each-stops-at-expired`.
