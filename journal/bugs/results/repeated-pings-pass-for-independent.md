# Intervals took a week of pings for seven times the installs

**Found by** a model that read the manual of 0.8.0. The manual only warned of it. In seeded trials, such an interval holds the truth under 70 times in
100.

**Cause.** Every report was taken as independent.

**Fix.** For a ping, [the buckets' deviations are added](../../decisions/comparing-by-stratum.md#the-same-installs).

**Test.** `a_pings_intervals_hold_the_truth_if_the_same_installs_report_in_every_bucket`.
