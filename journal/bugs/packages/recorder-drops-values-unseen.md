# A recorder dropped values unseen

**Found by** a model's review of the manual of 0.8.0.

**How it showed.** A mistyped metric's name, or labels that chose no slice, sent nothing, while every tick said `waiting`.

**Cause.** Recording never fails, and only its return value or a log line told.

**Fix.** One tick of each process says `lost`, with the cause, in place of `waiting`. A counter still stops at its `max`, which is the bound that the operators verify.

**Test.** `values_that_no_metric_or_no_slice_takes_are_told_once_as_lost`.
