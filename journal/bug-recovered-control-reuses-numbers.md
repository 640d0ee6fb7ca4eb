# A recovered control used its numbers again

**Found by** a model tester, working on the operator's tools.

**How it showed.** `recover` went on from a replica of control that lacked its last entries. A new task then got a vanished one's key, and with it
the sums that other triples held: nodes aborted for good, or its batch was withheld. And no node took control's directories, whose versions were
lower than those that it had, so a removal shut nobody out. For the same reason lanes ignored its seals, and later hours were not collected.

**Cause.** Task keys, group IDs, versions and the revisions of closed buckets all count on from control's own state.

**Fix.** From format 5, each recovery begins an *era* (`state/src/control/era.rs`), and all of them count on from the era's first number. The era is
read from the term, which `recover` raises by a fixed leap, and is kept in the top bits of the version. So no layout changes, and a cluster that was
recovered under 0.4.0 is mended when it is raised. Having `recover` append the entry was rejected, since it cannot know the log's format.

**What remains.** A cluster that is still at format 4 has the fault until it is raised. An end of a task that control has forgotten must be given again.

A leap alone would have opened collected buckets again in the groups that had deleted their sums. So a group now adds a later revision to what it
holds, which is the same as replacing it unless control has forgotten something.

**Tests.** `placement::tests::a_control_that_was_recovered_uses_no_number_of_the_entries_that_it_lost`, and the case
`recover-leaves-directory-ahead`.
