# A `batch_size` task's backlog gives short figures with no mark

**Found by** a model tester, on 0.8.0 and after it. After an outage the batches had the hours 0, 4, 5, 6, 7, 1, 2, 3, 4, and hour 4 showed 200 of 300 meanwhile.

**Cause.** `Coverage::edges` and `holes` took numbered batches to follow one another in time.

**Fixed in part.** The one bound on how long a report waits is its expiry. So a numbered batch that is missing before or between the saved ones marks all time within `expire_after`
of its neighbours'. For those after the last saved one, the answer has one note, which names the time from which they may add. A question with no end and no periods is about the
saved batches, and has no such note. The short figure itself still has no mark.

**A fix that was undone.** The next batch marked figures too. A model tester found that every dated figure of the last 90 days then said "lacks slices: 1", also after the task's end, and that a real gap
looked the same. That mark could not end. The files of a collector that has caught up are just like those of one that has not, whatever the clock or the task's end says. A follower would have to save that a
batch was the last.

**Not chosen.** Marking only once the saved batches are seen to be out of order misses the first hours of each backlog. The Leader could say with each batch how old
its oldest waiting report is, but that is a new extension, and says nothing of a report that is uploaded late.

**Tests.** `an_hour_is_marked_while_a_later_numbered_batch_may_have_more_of_it` is expected to fail. The note has
`a_missing_numbered_batch_marks_figures_and_one_that_may_yet_come_gives_a_note_until_the_expiry`, and the property test, whose reports wait.
