# Two admin calls at once undid or passed each other

Found by a model tester of an earlier release.

**How it showed.** Of two `task link` through two nodes, one was lost in 13 tries of 24. Two names that look alike both
passed in 6 of 10.

**Cause.** Each call was checked against, or merged with, metadata that another call had changed by the time that it was
applied.

**Fix.** From format 5 such a command is wrapped in `IfUnchanged`, which control applies only to the version that the node
read. Otherwise the node reads again and repeats its checks. Links, additions, imports and repairs go that way.

**What did not work, or was turned down.** Comparing names inside control would make replicas depend on their builds' Unicode
tables.

**Cost.** One node makes these changes one at a time, with one more read each.

**Test.** `two_changes_of_a_link_through_two_nodes_both_hold` and
`of_two_names_that_look_alike_and_come_at_once_one_is_refused`.

**A withdrawal and an upload.** `task withdraw` ended the task in every lane before it looked for waiting reports a last time. If the task's first upload arrived in
between, the command was refused and the task stayed ended. Now the lanes first hold the task's uploads back, which their nodes then offer again. The command looks, ends the task only if
it is empty, and lifts the hold. A hold that nobody lifts lapses after 8 s, which is longer than a call may take.

An end that could be undone was turned down: it would refuse uploads for good meanwhile, and stay whenever the node stopped half way. The last look stays as a safeguard, for format 4
and for a hold that a step of the clocks cuts short.

The cost is a new field in each lane, and two more writes to each for a withdrawal. Uploads that share an entry with one of that task's wait as well, for up to 8 s if the command's node stops half way. A model tester showed that they then got 503, since an entry kept its first time and so never
outlived the hold. It is now stamped afresh. The tests are the case
`refused-withdrawal-ends-the-task` and `an_upload_waits_out_a_hold_and_one_that_nobody_ends_lapses`.
