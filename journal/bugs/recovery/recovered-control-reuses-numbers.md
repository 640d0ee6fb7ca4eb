# A recovered control used its numbers again

**Found by** a model tester, working on the operator's tools.

**How it showed.** `recover` went on from a replica of control that lacked its last entries. A new task then got a vanished one's key, and with it
the sums that other triples held: nodes aborted for good, or its batch was withheld. And no node took control's directories, whose versions were
lower than those that it had, so a removal shut nobody out. For the same reason lanes ignored its seals, and later hours were not collected.

**Cause.** Task keys, group IDs, versions and the revisions of closed buckets all count on from control's own state.

**Fix.** From format 5, each recovery begins an *era* (`state/src/control/era.rs`), and all of them count on from the era's first number. The era is
read from the term, which `recover` raises by a fixed leap, and is kept in the top bits of the version. So no layout changes, and a cluster that was
recovered under 0.4.0 is mended when it is raised. Having `recover` append the entry was rejected, since it cannot know the log's format.

Five more holes were found by a model, reading the code:

| Hole | Fix |
|---|---|
| Two recoveries from replicas that had not heard of each other began the same era. | `recover` reads the newest version that any running node holds, and leaps beyond its era. |
| Format 4 has no eras, so nodes ignored control's directories. | `recover` pads control's log with blank entries up to that version's index, which any release can apply. |
| At format 4, or just before the era began, a task or a group could get a forgotten one's number. | No task is added and no triple made while an era is due (`aggregator/src/background/era.rs`). |
| A lane that held a forgotten `task end` took none of control's revisions for newer, so no hour was collected. | The lane's leader tells control of the end again. |
| A new HPKE key got a forgotten one's ID, so clients that held the old one were not told to fetch again. | Each era steps through the IDs by another odd number. |

**What remains.** At format 4, lanes ignore a recovered control's seals until its revisions have caught up or the cluster is raised, which only delays
hours. Nodes that still run 0.4.0 do not hold tasks back. A node that control has forgotten shares its ID with the next to join, but not its pinned key,
so it is shut out, and its replicas count as empty.

**Cost.** A cluster at format 4 whose control was ever recovered takes no new task and makes no new triple until it is raised. Adding a task or a key
asks control's replicas for their terms.

A leap alone would have opened collected buckets again in the groups that had deleted their sums. So a group now adds a later revision to what it
holds, which is the same as replacing it unless control has forgotten something.

**Tests.** `placement::tests::a_control_that_was_recovered_uses_no_number_of_the_entries_that_it_lost`, `keys::tests::a_control_that_was_recovered_gives_no_key_the_id_of_one_that_it_has_forgotten`,
`hosts::survivors::a_forced_replica_counts_on_from_beyond_the_traces_of_its_group`, and the cases `recover-leaves-directory-ahead` and `recover-forgets-tasks`.
The upgrade tests run its modes `seals`, which is expected to fail, and `held`. The latter passed without the fix at first, since only the last release can found a cluster at format 4.
