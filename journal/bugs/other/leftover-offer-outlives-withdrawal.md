# A leftover offer outlived its task's withdrawal

Found by a model tester, following up leads.

**How it showed.** After a killed `task propose` and a withdrawal, the next proposal had the old verify key and token, or
failed for good on the old ID.

**Cause.** A staged offer was taken up whether or not the cluster held its task.

**Fix.** It is taken up only if the cluster holds that very task, and is otherwise set aside under its ID, where a later run
still finds it.

**Cost.** None.

**Test.** `an_offer_that_was_left_staged_gives_nothing_to_the_proposal_after_its_withdrawal`.
