# Expiry can dissolve a batch that the Helper has released (open)

**Found by** a model-made review of [the fix for dead batches](bug-dead-batch-takes-its-buckets.md), from reading the
code. It has not been reproduced.

**How it would show.** The Helper refuses a batch, later releases it, and that reply is lost. Expiry can then dissolve
the batch at the Leader.

**Cause.** A refused batch is not marked as having been asked for again.

**No fix was tried.**

**Test.** None yet.
