# After a lost voter of control was drained, a power cut needed `recover`

**Found by** a model tester, following the manual's procedures.

**How it showed.** One of six machines was gone, and `member drain` returned. The power failed before `member remove`. No node became ready, since all waited
for the one that was gone.

**Cause.** With no spare, control's triple was dissolved, which takes three moves. Control makes only one until the silent voter is removed, so it stayed
unsettled. The recovery of an unsettled group must hear from every member. Joining a machine after a lost voter had been replaced led to the same state.

**Fix.** From format 5, placement replaces a silent, draining voter of control in one move, as it does a lost one. While a member without a place is silent, a node
that is in two triples is relieved of the other one, and not of control's. The rules of recovery are unchanged.

**Cost.** After such a drain one node is in two triples, until another joins.

**A second order.** Control was still told to make a second move if another of its voters was drained, or if that spread it over more zones. Placement
cannot know whom control awaits, but control's leader does. It now proposes `ArrangeAroundControl` while an earlier voter is silent, which moves
control only for a loss. So such a drain may leave the node's other groups in place too, until the first voter is back or removed.

**What remains.** If a second voter is lost before the first is removed, a power cut needs `recover`, as it does for any voter that is gone and has not
been replaced. `status` asks for that removal.

**Tests.** In `placement::tests`, `control_is_told_to_move_only_one_vote_while_its_former_voter_is_silent` and
`control_stays_for_a_drain_while_it_cannot_move_but_not_for_a_loss`, and the case `drained-voter-then-power-cut`, with and without `--second`.
