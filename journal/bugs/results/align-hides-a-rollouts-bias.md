# `--align` brought a rollout's bias back, with no mark

**Found by** a model tester, on 0.8.0 and after it. Equal branches, with a rollout from 10% to 50% inside one span, gave -63%.

**Cause.** Two batches of several buckets passed for one stratum if their edges agreed.

**Fix.** Only single buckets match. Totals cannot show the shares within a longer batch, so it is left out of the change, or the figure is marked.
The manual no longer advises `--align` for comparisons. [The costs](../../decisions/comparing-by-stratum.md#strata).

**Test.** `whole_days_are_compared_with_a_mark_since_the_shares_may_have_changed_within_them`.
