# A batch that two releases had saved counted nowhere

**Found by** a model tester, on 0.8.0. `--in old new` gave 0 crashes in 100, and `--in new old` 100 in 200.

**Cause.** The first copy dated the batch. That of 0.7.0 does not say when its reports begin.

**Fix.** Nothing is added until every copy has been read.

**Test.** `a_batch_is_dated_by_the_copy_that_knows_its_reports`, and
`each_figure_is_exact_or_marked_for_a_cause_in_whatever_order_and_however_often_its_batches_were_saved`.
