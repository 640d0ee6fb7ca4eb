# With noise, some empty groups got a median

**Found by** a model tester, on 0.6.0, in a metric with 999 empty groups.

**Cause.** A group counted as having reports at two standard deviations, which noise alone passes once in about 40 groups.

**Fix.** It takes four. The range of a quantile still allows for two.

**Cost.** A group whose count lies between two and four deviations has no mean or quantile now. Its totals are given as before.

**Test.** `tests/cases/collect/empty-groups-get-quantiles`.
