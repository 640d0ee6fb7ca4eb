# A Helper that had gone back could give a batch's number out again

- **Found by** a model tester, by reading. It was not seen on real processes.
- **How it would show.** A new batch would share its sums with a forgotten one, so it would be lost, or its reports rejected.
- **Cause.** Each era's numbers start a million apart, which a task that fills a batch a second passes in twelve days. An old copy of
  control begins no era at all.
- **Fix.** From format 9, each rollback skips at least half a million numbers past the task's last, and none is given until it is dated.
- **Test.** `a_helper_that_has_gone_back_gives_no_batch_a_number_that_it_may_have_forgotten`.
