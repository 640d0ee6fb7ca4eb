# One node with bad links stopped all counting

**Found by** model testers: one working on specifications, and an earlier one for lost packets.

**How it showed.** One node was 340 ms from its partners, or could call them but not be called. It kept its groups, no hour was
released, and every `/readyz` passed. One that could not call was handed the lead every 2 s. One that lost a third of its packets
kept its clients.

**Cause.** Fitness was judged by heartbeats, which go one way and may take ten ticks. Raft's lease was three, and followers must call
their leader to forward a request.

**Fix.** `multiraft/src/reach.rs`. Each node grades its own calls to each partner as good, slow or failing, and sends those grades with
its answers to heartbeats. A node whose best link is worse than the link between its partners hands over its groups, is not given
them back, and fails `/readyz`. The rule is relative, so a triple never stands back as a whole, and one cut link changes nothing.

**Rejected.** A longer lease only moves the limit. Calling such a node unfit in its acknowledgements would
have reached leaders of 0.4.0 too, but would never have let a distant learner become a voter.

**Cost.** An empty message on each beat to a partner that follows none of a node's groups. A node that is always more than 200 ms from
both partners now leads nothing and is unready. With a third of its packets lost, a node was still ready at 3 of 38 checks.
That was tried again with the later [rule of pairs](../../decisions/health-by-progress.md), on an idle cluster. The node was ready at none of 120 checks in a minute, whether it lost what it sent or both ways.

**Starved nodes.** Under a load average of 700, fresh nodes did not become ready, and standing back was suspected. So a Leader's three nodes were
paused at random, running 30 ms at a time, for 25 s in each of four mixes. No upload failed, and never were all three unready. The table gives the longest wait for one:

| Mean pause of each node | This version | 0.4.0, which never stands back |
|---|---|---|
| 150, 150, 150 ms | 0.8 s | 0.7 s |
| 400, 400, 400 ms | 3.8 s | 3.6 s |
| 600, 300, 100 ms | 2.9 s | 4.0 s |
| 500, 500, 0 ms | 1.6 s | 2.0 s |

A leader resigns only to a voter that is fit, has caught up and does not stand back. If that one does not take over, Raft ends the transfer after a lease, and the old leader stands again.

**When every link is slow.** Nobody stands back then, and the group keeps its leader. But `openraft` takes no write without a lease, so with 340 ms between all three
nodes no upload was taken, on 0.4.0 just as here. No election begins before five ticks, so the lease is now four and a half. An upload then took 0.8 s, and its hour was
collected. At 420 ms an upload took 0.9 s, but on a busy machine the hour was not collected within a minute. The test of this first failed 5 runs of 30, because the rig held
replies one after another, so that their delays added up. It passed 100 of 100 once they waited side by side.

**What remains.** A group commits nothing while its leader is four and a half ticks or more from every other running voter, and no two of those are
closer. `openraft` has one setting for the lease and for the time in which followers refuse their votes, and from six ticks on they stand for election anyway. So going further slows
every failover, which is what a longer `tick_ms` does.

A spare has no partners, so control's leader times its own polls instead. Of two spares, it passes over one whose last two answers each took over three
ticks, if the other's did not. That says little about the links to another triple. And a near spare in the wrong zone is later swapped for the distant one.

**Tests.** `reach::tests` and `hosts::links`, whose last is expected to fail, and the case `distant-spare-is-chosen`.
