# An outbox dropped a value that was an hour early

**Found by** a model tester, on 0.6.0. It took buckets of over a day.

**Cause.** The limit of a day was counted from the start of the present bucket.

**Fix.** It is counted from the clock.

**Cost.** None.

**Test.** `tests/cases/packages/outbox-drops-a-value-an-hour-early`.
