# Waiting to confirm a share lost it, if the Helper gave it only once

Found by a model tester, working on this round's fixes. A Helper refused the second request for its share. The Leader's
control changed leader in the ten seconds that followed, and the hour could never be collected. If the refusal was a
plain 409, the batch waited without end.

**Cause.** The fix for [a damaged share](damaged-share-is-stored.md) kept the first copy only in the driver's
memory, and fell back on it only after one of DAP's own problems.

**Fix.** From format 5 control keeps the first copy at once. It is taken as it is 10 s after any refusal of a further
one, or after ten minutes in which the Helper was unavailable. Before the raise it is taken at the first refusal.

**Cost.** One more entry in control for each batch. A first copy that is damaged is stored if the Helper then refuses or
stays away for that long.

**Test.** `shares::a_helper_that_gives_its_share_only_once_is_believed_whatever_it_then_says_and_across_a_restart` in
the simulator.
