# A comparison hid that its baseline was short

**Found by** a model tester, on 0.8.0. Four hours of a treatment against two of an equal control gave +22.5%, with no mark.

**Cause.** A slice was judged against the time of its own sum, which is just the time that it has.

**Fix.** [The table of what is due](../../decisions/what-is-due.md). Only the hours that both have are compared.

**Test.** `a_baseline_that_is_short_is_missed_and_only_the_hours_of_both_are_compared`, and
`each_figure_is_exact_or_marked_for_a_cause_in_whatever_order_and_however_often_its_batches_were_saved`.
