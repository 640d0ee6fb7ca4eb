# `--once` always failed for a `batch_size` task at other software

**Found by** a model tester, before 0.7.0. Each run wrote its batches, waited out `--timeout` for the next, and exited with
1.

**Cause.** The refusal for want of a full batch became a wait with no stage, and only the stage `short` ends a run.

**Fix.** That refusal has the stage `short`, unless the Leader names another.

**Test.** `tests/cases/collect/once-always-fails-at-a-foreign-sized-task`.
