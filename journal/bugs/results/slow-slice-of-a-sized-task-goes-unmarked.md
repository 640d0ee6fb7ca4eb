# A slow slice of a task with a `batch_size` was not missed

**Found by** a model tester, on 0.8.0. Three hours of 25% showed as 50%, 0% and 0%, with no mark.

**Cause.** For numbered batches, any overlap with the slice's whole time passed for cover.

**Fix.** A batch that crosses an edge marks every period that it has reports of, whether it is numbered or not.

**Test.** `each_figure_is_exact_or_marked_for_a_cause_in_whatever_order_and_however_often_its_batches_were_saved`.
