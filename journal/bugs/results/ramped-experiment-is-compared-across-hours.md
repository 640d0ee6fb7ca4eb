# An experiment whose share grew was compared across hours

**Found by** a model tester, on 0.8.0. A change of 0 in each hour gave -48.8% (-53.7 to -43.4) for both.

**Cause.** Pooled sums were compared.

**Fix.** [Branches are compared by stratum](../../decisions/comparing-by-stratum.md).

**Test.** `a_change_holds_the_truth_if_the_branches_shares_differ_between_buckets_and_slices`.
