# A chart drew periods at other times

**Found by** a model tester, on 0.8.0. Hours 2, 4, 7 and 9 were drawn at 2, 4, 6 and 8.

**Cause.** The least gap was taken for the length of a period.

**Fix.** The chart is told that length.

**Test.** `a_chart_draws_each_period_at_its_own_time_and_joins_only_neighbours`.
