# Unfilled batches of other software stopped a task at the Helper

Found by a model tester, on release 0.6.0.

**How it showed.** A Leader that keeps each batch within an hour left eight batches with one report each. The Helper
then answered every job for a new batch with 503.

**Cause.** The Helper limited the number of uncollected batches, as if each had a sum for every bucket that takes
uploads.

**Fix.** From format 7, each job's shard counts the sums that it really keeps, against the same limit in bytes. Control
allows 20,000 uncollected batches whose reports are still young enough to count.

**Wrong guesses.** Measuring only when a batch is numbered would let a partner fill many small batches afterwards.

**Cost.** One more read for each job of a task with a `batch_size`. It needs format 7 at the Helper.

**Test.** `tests/cases/batches/unfilled-batches-stop-the-helper`.
