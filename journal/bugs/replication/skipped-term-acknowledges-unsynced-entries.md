# A skipped term acknowledged entries that only one disk had

**Found** by a model, as a tester of release 0.8.0. Both followers had one sync of a few seconds, and their leader stood still for 1.3 s. `upload` said
that 50 of 50 reports were accepted while both disks were still in that sync. After all three processes were killed, the hour gave 100 of 150, unmarked.

**Cause.** To [skip a term](../../decisions/one-term-one-history.md), a candidate is told that a voter has voted for nobody, and takes that vote up. Such a
vote promises nothing, so `save_vote` returned at once. But `openraft` keeps one cumulative position for all that is flushed, and a later vote is beyond every
append of an earlier term. So it released the answers to the appends that still waited for the disk, as successes.

**Fix.** Every vote is stored, in the queue behind the appends. And a follower now checks its own log before it answers an append or a snapshot with a success.
Either is enough. [The contract](../../decisions/keeping-openrafts-contracts.md) has the cost.

**Tests.** `a_vote_for_nobody_releases_no_answer_to_an_append_that_is_not_synced` fails if the vote is not stored. [The storm](../../decisions/a-storm-on-the-real-raft.md)
finds the loss with both fixes undone. Another model's check of real processes saw 57 of 17,293 acknowledgements come before a majority's flush on release 0.8.0, and none of
164,948 once every vote was stored.
