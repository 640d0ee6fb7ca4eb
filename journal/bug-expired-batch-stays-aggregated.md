# Open: the ledger shows an expired batch's younger reports as aggregated

Found by a model tester, in a recorded run before 0.7.0. It was seen once, and there was no time to repeat it or try a fix.

**How it showed.** A `batch_size` task's batch expired with its oldest report, and the collector was told so. Both ledgers still had its
15 younger reports as `aggregated`.

**Cause, by reading.** Each part of a batch expires in the ledger with its own bucket.
