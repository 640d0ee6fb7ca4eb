# `releases` showed another partner's batch

**Found by.** A model that tested release 0.6.0.

**How it showed.** The reply to a partner's token had the interval of another's batch.

**Cause.** The cursor was the last row read, whoever's it was.

**Fix.** The cursor skips to the caller's next task.

**Cost.** None.

**Test.** `tests/cases/batches/releases-shows-another-partners-batch`.
