# Each flush in an outage dated one more value

**Found by** a model tester, before 0.7.0. At a Leader that answers no probe, three flushes dated three values, although none
was accepted. Two were lost once their buckets were collected.

**Cause.** The one value that tests the Leader went in the same round as those that earlier flushes had dated.

**Fix.** Dated values at the head of the queue go first, in a round of their own. No more is dated if that pauses the flush,
or if a date that has come is called too early.

**Cost.** One more round for a queue that has both kinds.

**Test.** `tests/cases/packages/each-flush-dates-one-more-value`.
