# A batch that `collect --all` had could not be fetched again

**Found by** a model, as the cost of the fix of `old-number-in-python-takes-a-new-batch`. No release had it.

**How it showed.** At a DAP-18 Leader of other software, `collect --batch 1` with the `--state` of `--all` said that its job
was not found, though the Leader had it.

**Cause.** From DAP-18 on the Leader names a job, and `--all` did not keep the name.

**Fix.** It appends each such job to a file in its folder, before its position moves on.

**Cost.** One sync and about 200 bytes for each such batch.

**Test.** `tests/cases/collect/batch-of-all-is-not-fetched-again`.
