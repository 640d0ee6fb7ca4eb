# The Helper's floor for groups ignores `batch_size` (not a fault)

**Reported as** a needless refusal: a task with six groups, a `min_batch_size` of 100 and a `batch_size` of 600 is refused, though its batches have 600 reports.

**Why it must be.** They have 600 only if the Leader is honest, and the floor guards against one that is not. The Helper releases any batch of `min_batch_size`
(`aggregate_share.rs`). Taking the task would let a Leader read six groups from 100 reports. Holding batches to `batch_size` instead would stop the Leaders of other
implementations, which size their own. Raising `min_batch_size` to 600, as the refusal says, costs such a task nothing.

The row has left the known issues, and the guide to `batch_size` says which number counts.
