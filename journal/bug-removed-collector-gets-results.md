# A removed collector still got results

**Found by.** A model that tested release 0.6.0.

**How it showed.** After `partner collectors` had dropped a key, reports that came later were released to it.

**Cause.** The list applied only to new tasks.

**Fix.** The command refuses to drop a collector that has a running task, and names the task. A taskprov partner has one
collector at a time, so there the change still applies only to new tasks.

**Cost.** A collector's tasks must be ended first.

**Test.** `tests/cases/removed-collector-gets-results`.
