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

**Still open.** `task withdraw` ends the task in every lane before it looks for waiting reports a last time. If the task's
first upload arrives in between, the command is refused and the task stays ended. No report is lost, and the error says so.
The case `refused-withdrawal-ends-the-task` shows it.

Without the end, that upload would be acknowledged and then dropped. An end that could be undone was designed and not
built. The lanes keep it in a revision that only grows, so it needs a new layout for them. It would also still refuse
uploads for good meanwhile, and stay in force whenever the node or the command stopped half way. A count of
ends in the revision's top bits would need no new layout, but a recovered control that had forgotten one could then never again
tell its lanes of a seal. That is worse than this fault.
