# Open: a padded batch shows a measurement

**Found by** a model, among the limits of release 0.6.0.

**Why it is open.** Whoever knows all of a batch's reports but one can subtract them from an exact total. Uploads are
anonymous, so no operator can tell padding from other reports. Only noise, which a task can have, or authenticated clients
prevent it. Ninety-nine real clients and ninety-nine invented ones send the same bytes, and an exact total is owed to the first.

**What remains.** With `mean` and `by`, one report can also count in every group. Prio3's standard types bound each entry or
the sum of all, and none proves that only one group's entries are set. A circuit that did would be a new type, which no other
software verifies. A bound on the sum of all entries, as `l1-bound-sum` has, would still let a report spread over the groups, and DAP-09
lacks that type. Neither was built.

The ping's circuit cannot say it either. It checks each part alone, so it can tie a group's sum to that group's presence, but not make exactly
one group present. So a task file no longer implies that type: `mean` with `by` is refused, and points to `public_by`, whose slices are separate
tasks. The refusal is in the file and not at the cluster, since a restore or a move adds an old task anew. A file that names the `vdaf` gets the ID
that it had. With each group as (value, `max` − value), `l1-bound-sum` would hold a report to the weight of one. But that changes what the totals
mean under the same keys, and covers neither DAP-09 nor `labels`.

**Test.** `padded-batch-shows-a-measurement` and `one-report-counts-in-every-group --older`, both expected to fail.
