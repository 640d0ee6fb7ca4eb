# A `batch_size` task's backlog gave short figures with no mark

**Found by** a model tester, on 0.8.0 and after it. After an outage the batches had the hours 0, 4, 5, 6, 7, 1, 2, 3, 4, and hour 4 showed 200 of 300 meanwhile.

**Cause.** `Coverage::edges` and `holes` took numbered batches to follow one another in time.

**Fix.** The files of a collector that has caught up are just like those of one that has not, so the figure says that it cannot tell. The one bound on how long a
report waits is its expiry. A numbered batch that is not saved, such as the next, so marks all time within `expire_after` of its neighbours'. A question with no
end and no periods is about the saved batches, and is not marked for the next one.

**Not chosen.** Marking only once the saved batches are seen to be out of order misses the first hours of each backlog. The Leader could say with each batch how old
its oldest waiting report is, but that is a new extension, and says nothing of a report that is uploaded late.

**Cost.** With the default expiry, such a task's periods of the last 90 days all lack a slice. One whose batch crosses its edge already did, as most do.

**Tests.** `an_hour_is_marked_while_a_later_numbered_batch_may_have_more_of_it`, and the property test, whose reports now wait.
