# Open: a padded batch shows a measurement

**Found by** a model, among the limits of release 0.6.0.

**Why it is open.** Whoever knows all of a batch's reports but one can subtract them from an exact total. Uploads are
anonymous, so no operator can tell padding from other reports. Only noise, which a task can have, or authenticated clients
prevent it.

**What remains.** With `mean` and `by`, one report can also count in every group. Prio3's standard types bound each entry or
the sum of all, and none proves that only one group's entries are set. A circuit that did would be a new type, which no other
software verifies. Neither was tried.

**Test.** `padded-batch-shows-a-measurement`, expected to fail. The second has none.
