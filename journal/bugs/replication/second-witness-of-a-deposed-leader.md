# A second witness could halt a sound group, or be left out

**Found** by a model's review, by reading. Each was then shown on a single replica that is sent Raft's messages by hand, and none on real processes.

A deposed leader still answers the proposals that a later leader commits, and asks for a [second witness](../../decisions/a-second-witness.md) of them.

| What was wrong | Fix | Test |
|---|---|---|
| A follower took an entry for synced if its log ended in a later term. It then recorded a commit that it lacked, and halted at its own leader's next append. | It must have synced that very entry. | `a_follower_witnesses_no_commit_that_it_lacks_though_its_log_ends_in_a_later_term` |
| A follower that had the entry could still be in a term before the one that committed it, and so follow a leader that rightly lacks it. The review had not seen this one. | The call carries the caller's term, and is refused until the follower has reached it. Release 0.8.0 sends none, and ignores it. | `nor_one_that_a_leader_whom_it_would_still_follow_may_lack` |
| A leader that had found its group whole kept that finding after it lost the lead, and until its first tick in a later term. It then asked for no second witness. | The finding is kept with its term. | `a_leader_does_without_a_second_witness_only_in_the_term_in_which_its_group_was_whole` |

Each test fails with its fix undone. Answering "unknown" for every proposal that outlives its term would have needed no new field, but would have cost retries at each handover.

## The first fix had a bug of its own

A model, as its tester, put a machine back from a snapshot, and brought back the node with the lost commits after it had purged them. The lane did not halt, in 4 runs of 5.
"It must have synced that very entry" took any entry at a purged index for synced, whatever its term. So the follower witnessed the other history's commit, which was of a later
term and took the place of its own. A purged entry must now agree with the table of terms or, before that, be of no later term than the log's start. The test is
`nor_one_in_the_place_of_an_entry_that_it_has_purged`. The storm could not have found it, as no disk goes back there.
