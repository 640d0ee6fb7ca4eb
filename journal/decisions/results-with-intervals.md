# Saved batches are added up offline, and a quantile's interval allows for its interpolation

**Problem.** A model tester, as a new user, saw a true rise of 10.8% in p95 as the same range in both branches: 2,621 to 3,344 ms.
The totals held the answer. No command added up hours that had been collected, or a metric's versions.

## What is read

| Option | |
|---|---|
| The rows' own labelled groups | They do not say whether a labelled total counts reports or sums numbers, nor its `max`. An interval needs both. |
| The rows' bare totals, with the task's public file | Chosen. The labels and the noise come from the code that `collect` uses, once for each sum and not for each batch. |

## Rates and means

One rule serves rates, shares and means, with and without noise: keep every mean `m` for which `total - m × count` is within two
deviations of 0. That is Wilson's interval, with the noise's variance added. With `by`, a group's count is a sum of noisy totals, so it
shares their noise, and the rule allows for that. Only a mean's sum is known, so its variance is taken at its bound, `m × (max - m)`.
Two deviations, and not 1.96: the sum of two Laplace noises passes 1.96 of its deviations 5.9% of the time, and 2 of them 5.5%.

## Quantiles

| Option | |
|---|---|
| The bucket's range | It cannot be wrong, and cannot see the rise. It stays, as `bucket_low` and `bucket_high`. |
| Interpolate, with an interval for chance alone | Not built. The interpolation's error does not shrink with more reports, so a large sample would be sure of a wrong value. |
| Interpolate three ways, and take the envelope | Chosen. |

The three lines are the bucket's own and its two neighbours', continued into it, on a scale of logit against logarithm. A curve that bends one
way lies between them, and so does a spike inside the bucket, such as a timeout. They are drawn through the upper and the lower bound of each
edge's share. Where a neighbour is missing, the bucket's edges stand in.

**Simulated** (`crates/analysis/src/tests.rs`), with 1,000 trials of each: lognormal, exponential, gamma, normal, two humps and a spike of
timeouts, at 500 to a million reports a branch, with and without noise. The worst interval of a quantile or its change held the truth 942 times,
and the worst of a rate 946 times. Most of the quantiles' held it more than 965 times, so they are wider than they must be. With 50,000
reports a branch, a rise of 10.8% inside one bucket gave, for example, +9.1% (5.0 to 13.2), and with noise at epsilon 1, +11.9% (7.8 to 17.0).

**A wrong first version.** It drew the lines in every bucket, and fell back to even spacing. A model tester found that for values whose deviation
is a tenth of their mean, the median's interval held the truth in 0 of 100 trials: with nothing beyond the next edge, the bound of its share gave a
line where the reports gave none. And one added report moved an estimate by 13%, from one rule to the other. A bucket across which the logit rises
by more than 2 now has no estimate, and its edges are the interval. The simulation has two such populations.

**It is still an assumption.** For small whole numbers the true quantile sits on an edge, and the estimate does not. The task file cannot
say that a metric is whole, so the manual points to the bucket's range for those.

## A batch that crosses a period's edge

A follower joins a short hour to the next, so this is usual for small slices. Leaving such a batch out would bias each day, and refusing
would make the command useless with slices. It counts whole where its reports begin, and the row gives the true span.

## Incomplete, or only a slice short

One mark for both would be set on every figure of a task with one rare slice, and would soon be ignored. So `incomplete` is for marks, skips
and holes, and `missing_slices` is a number beside it.
