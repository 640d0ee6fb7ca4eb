# An old number took a new batch at a Leader of other software

Found by a model tester, on release 0.6.0.

**How it showed.** After the Leader had forgotten batch 1, `--batch 1` got a new batch, which `--next` then never got.

**Cause.** The number is the job's idempotency key, and asking again made the job again.

**Fix.** For a number that the state folder has had, a Leader of other software is only polled, by `--batch` and by
`--follow`. If it lacks the job, the command fails. A collector without that folder cannot tell: DAP answers a new job
and a repeated one alike, and so a forgotten number and an unused one.

**Cost.** Under DAP-18 and later only the stored job has the path, so a batch that 0.6.0 or a follower fetched from
other software cannot be fetched again with that state folder.

**Test.** `tests/cases/collect/old-number-takes-a-new-batch`.
