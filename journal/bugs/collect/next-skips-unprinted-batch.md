# `--next` skipped a batch that it could not print

Found by a model tester, on release 0.6.0.

**How it showed.** With a full disk under standard output, one run failed, and the later ones gave batches 1 and 3.

**Cause.** The result's hash, which must be stored before it is shown, also meant that the batch had been had.

**Fix.** The job is stored before the hash, and the batch then counts as had only by a line that follows the printing. A
file is synced before that. A hash without a job, as 0.6.0 wrote it, counts as had.

**Cost.** Two more syncs for each batch. A run that is killed between printing and noting it has not exited with 0, and
the next prints that number again.

**Test.** `tests/cases/collect/next-skips-unprinted-batch`.
