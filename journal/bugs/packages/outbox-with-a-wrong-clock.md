# One flush on a wrong clock lost the queue

**Found by** a model tester, on 0.6.0. A device that started two hours slow dated its values in a collected hour.

**Cause.** Nothing checked the date before it was stored and sent.

**Fix.** The Leader's probe refuses such a date, and the values wait undated. At other Leaders the flush compares its clock with
`Date`.

**What did not work.** The date cannot come from the Leader, which could then give one device a bucket of its own.

**Cost.** A device whose clock is always hours ahead sends nothing undated until the clock is set. Before, its values counted
late.

**Test.** `tests/cases/packages/outbox-with-a-wrong-clock`. Also
`while_the_date_of_the_leaders_replies_differs_only_dated_values_are_sent`.
