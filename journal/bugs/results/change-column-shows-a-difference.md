# The column of changes showed a difference

**Found by** a model tester, on 0.8.0. From 50 crashes to none read as "-6.623 to -3.655%".

**Cause.** A value of 0 had no change, and the table fell back on the difference with the same sign of percent.

**Fix.** Such a change has the one bound that it can have. A difference of shares says "points".

**Test.** `a_change_to_or_from_0_has_the_bound_that_it_can_have`, and the case `change-column-shows-a-difference`.
