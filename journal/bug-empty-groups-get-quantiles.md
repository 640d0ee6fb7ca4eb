# Open: empty groups get quantiles

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** With noise, some empty groups get medians. An ended task's short last buckets get no `skipped` line.

**Cause.** `clients/collect.rs:321`, `metric/results.rs:12`

**Fix.** None has been tried yet.

**Test.** `tests/cases/empty-groups-get-quantiles`, expected to fail.
