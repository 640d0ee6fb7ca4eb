# A follower whose disk hung held a proposal until its deadline

**Found by** a model developer, in the logs of [a test that failed on a starved machine](../tasks/tests-that-failed-on-a-busy-machine.md).

**How it showed.** A group changed its leader while one follower's disk hung. A proposal that was made just then got no answer for its whole timeout of 30 s, and
then an unknown outcome, although the new leader served within a second.

**Cause.** While no leader is known, each of a group's nodes is tried in turn, and each gave the proposal to its Raft to refuse. But that follower's Raft was waiting
for its disk to store a vote. A node refuses proposals once its disk has hung for 5 s, but it took reads even then.

**Fix.** A replica gives Raft a proposal or a read only if Raft last said that it leads.

**A wrong guess.** The new leader was thought to wait for the old one's stream to the hung follower. The logs showed that the entry was never appended.

**Cost.** One look at Raft's metrics for each proposal and read.

**Test.** `catching_up::a_follower_that_is_stuck_in_a_vote_holds_no_proposal_or_read` in `multiraft`'s `hosts`.
