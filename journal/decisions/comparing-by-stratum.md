# Branches are compared by stratum, and a ping's installs are taken to repeat

**Problem.** A treatment that grew from 10% to 50% while failures fell showed -49%, where each hour showed 0. And a week of daily pings
passed for seven times as many installs.

## Strata

| Option | |
|---|---|
| A note when the shares differ | The figure stays wrong. |
| Combine each stratum's own change | A small stratum has no p95, and a rate of 0 has no logarithm. |
| Weigh each branch by the other's count over the sum of both counts | With noise, a weight shares the noise of the totals that it multiplies. That biases a rate by about the noise's variance over the product of the counts, and more strata do not shrink it. |
| **The same over the batches' exact count** | Chosen. The weights are Mantel and Haenszel's, and have no such bias. Both branches get one weighted histogram, so the rest of the statistics stay as they were. |

A stratum is one slice of one version, at one time. Hidden groups are none, since they may be an effect of the treatment, and have noise of their own.

A small branch's batches are joined, and the other's are not. Within such a stretch the shares may have changed, which nothing can show. Leaving
all such stretches out would leave a small holdback with no comparison. So they are used only if they are the greater part, and the figure is then marked.
At first, two batches with the same first and last report passed for a match. That dropped a day with one quiet hour, and gave -63% unmarked for a rollout
within an aligned span. Now only single buckets match. The cost is that every comparison of aligned batches is marked, and that a task with a hidden `by`
leaves its few batches of several buckets out of `change`.
Labels with no time in common, such as two versions that never overlapped, get no change.

## The same installs

Totals cannot show how many installs are behind them. A recorder sends one ping a bucket, so reports within a bucket are independent. Between
buckets the worst case is the same values each time, where deviations add up in place of variances. The noise is new in each batch, and is added in quadrature.

| Option | |
|---|---|
| Estimate the repetition from how the buckets vary | Seven buckets are too few, and a real trend looks alike. |
| Multiply the variance by the number of buckets | It is a bound, but too wide if the buckets differ in size. |
| **Add the buckets' deviations** | Chosen, and the default for pings. `--installs` states otherwise. |

A ping's interval over K buckets is now up to √K times wider. The CSV got no column for the assumption, since the manual's own table would then
fail to load it. Standard error says it there.

## Seeded trials

Each has 1,000 trials, in `crates/analysis/src/tests/intervals.rs`.

| Trial | Intervals that held the truth |
|---|---|
| Shares from 5% to 80% over two slices and two buckets, as slices or as groups, with and without noise | Rates 956 to 972, medians 958 to 988 |
| The same 2,000 installs in seven buckets, with and without noise | 935 to 957. Taken as independent, fewer than 700 without noise. |
| The same 20,000 installs in seven buckets, with a rise of 15% in p95 | 971 to 985. The rise was found 990 times with noise, and 992 without. |
