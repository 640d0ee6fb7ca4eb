# A removed collector still got results

**Found by.** A model that tested release 0.6.0.

**How it showed.** After `partner collectors` had dropped a key, reports that came later were released to it.

**Cause.** The list applied only to new tasks.

**Fix.** The command refuses to drop a collector that has a running task, and names the task. The change applies only to
the metadata that was checked, so no launch comes between. The first fix spared taskprov partners, which have one
collector at a time.

**Cost.** A collector's tasks must be ended first. So a taskprov partner changes its collector only while it has no
running task.

**Test.** `tests/cases/collect/removed-collector-gets-results`, and `taskprov-skips-the-limit-on-sums --new-collector`. No test
times the race.
