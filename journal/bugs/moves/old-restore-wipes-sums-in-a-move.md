# An old restore of an earlier Leader wiped the Helper's sums

- **Found by** a model that moved a task away from a restored Leader of 0.6.0.
- **How it showed.** After `key rotate-peer`, the Helper dropped every counted report of the task. Calling the move off did too.
- **Cause.** The Helper kept one generation for each task, and forgot it when a second Leader came. As soon as the first was
  heard again, its old restore was news.
- **Fix.** Control keeps each cluster's latest generation when it sets one aside, so a restore resets the sums once. Before
  format 7, a successor no longer makes the Helper forget.
- **Not enough.** Never forgetting: a job that names neither a generation nor its Leader could be the lost cluster's.
- **Cost.** A map in control, in format 7.
- **Test.** `tests/cases/moves/old-restore-wipes-sums-in-a-move`, also with `--called-off`.
