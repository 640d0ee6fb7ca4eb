# Expiry could dissolve a batch that the Helper had released

**Found by** a model-made review of [the fix for dead batches](../batches/dead-batch-takes-its-buckets.md), and then reproduced in
the simulator.

**How it showed.** The Helper refused a batch, later released it, and that reply was lost. When the batch's first bucket
expired, the Leader dissolved it. Its later buckets could then be collected in no interval.

**Cause.** A refusal was taken to mean that the Helper had not released the batch, though the Leader goes on asking, and a
proxy may have made the refusal.

**Fix.** A refused batch keeps its buckets from expiring, and from being cut by a start, as one without an answer does. Only
the Helper's receipt for its own expiry ends that (`state/src/control/overlap.rs`).

**Not taken.** Recording each new request would cost an entry every ten seconds, and would miss a false refusal of a batch
that was released before.

**Cost.** A refused batch's early buckets outlive `expire_after` by up to the batch's length, unless its later buckets are
collected in another interval.

**Test.** `a_batch_that_was_refused_and_then_released_unheard_outlives_its_first_bucket_and_is_cut_by_no_start` in the
simulator.
