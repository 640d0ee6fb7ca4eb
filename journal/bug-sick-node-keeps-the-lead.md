# One node with bad links stopped all counting

**Found by** model testers: one working on specifications, and an earlier one for lost packets.

**How it showed.** One node was 340 ms from its partners, or could call them but not be called. It kept its groups, no hour was
released, and every `/readyz` passed. One that could not call was handed the lead every 2 s. One that lost a third of its packets
kept its clients.

**Cause.** Fitness was judged by heartbeats, which go one way and may take ten ticks. Raft's lease is three, and followers must call
their leader to forward a request.

**Fix.** `multiraft/src/reach.rs`. Each node grades its own calls to each partner as good, slow or failing, and sends those grades with
its answers to heartbeats. A node whose best link is worse than the link between its partners hands over its groups, is not given
them back, and fails `/readyz`. The rule is relative, so a triple never stands back as a whole, and one cut link changes nothing.

**Rejected.** A longer lease only moves the limit, and slows every failover. Calling such a node unfit in its acknowledgements would
have reached leaders of 0.4.0 too, but would never have let a distant learner become a voter.

**Cost.** An empty message on each beat to a partner that follows none of a node's groups. A node that is always more than 200 ms from
both partners now leads nothing and is unready. With a third of its packets lost, a node was still ready at 3 of 38 checks.

**What remains.** A group commits nothing while its leader is 300 ms or more from every other running voter, and no two of those are
closer. A spare has no partners, so its links are not judged.

**Tests.** `reach::tests` and `hosts::links`.
