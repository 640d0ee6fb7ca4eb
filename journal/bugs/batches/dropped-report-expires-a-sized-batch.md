# A dropped report expired a batch of new ones

Found by a model tester, on release 0.6.0.

**How it showed.** One report waited out a Helper's outage and was dropped as too old. Ten new ones then filled its
batch, which the Helper called expired three hours later.

**Cause.** The Helper dated a batch by its first job's reports before it had claimed their IDs. So a replay, or one that
was too old, dated it too.

**Fix.** It numbers and dates a batch after the claims, by the reports that won. A job of a batch that has begun also
gets half as much room again under the limit on sums, since a batch that cannot fill is never collected. That was found
by reading.

**Cost.** None.

**Test.** `tests/cases/batches/dropped-report-expires-a-sized-batch`.
