# A short slice of a second version was not missed

**Found by** a model tester, on 0.8.0. With 90 crashes waiting in one slice, that country showed 0% and no mark.

**Cause.** Only a sum of the slice's own version was marked, and there was none.

**Fix.** [The table of what is due](../../decisions/what-is-due.md).

**Test.** `a_version_is_due_from_its_launch_to_its_end_even_if_it_has_no_batch_or_no_file`, and
`each_figure_is_exact_or_marked_for_a_cause_in_whatever_order_and_however_often_its_batches_were_saved`.
