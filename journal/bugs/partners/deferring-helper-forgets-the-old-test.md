# An asynchronous Janus never confirmed a task

**Found by** a model tester, on release 0.6.0.

**How it showed.** Uploads got 503 for ever, with `task_unconfirmed`.

**Cause.** Such a Helper takes the valid test job of the year 2000, and then hides it as expired. The Leader took
`unrecognizedAggregationJob` for a failed test.

**Fix.** For that one job it means the same as `report_dropped`. The test of the present time has passed just before.

**Cost.** None is known.

**Test.** `deferring-helper-forgets-the-old-test`.
