# A `batch_size` task's backlog gives short figures with no mark

**Found by** a model tester, on 0.8.0 and after it. After an outage the batches had the hours 0, 4, 5, 6, 7, 1, 2, 3, 4, and hour 4 showed 200 of 300 meanwhile.

**Cause.** `Coverage::edges` and `holes` take numbered batches to follow one another in time.

**Open.** No fix has been tried. A line does not say how old the Leader's waiting reports are, so only marking every such figure would be safe without that.

**Test.** `an_hour_is_marked_while_a_later_numbered_batch_may_have_more_of_it`, which is expected to fail.
