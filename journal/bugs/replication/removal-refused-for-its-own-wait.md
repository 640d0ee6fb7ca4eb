# `member remove` was refused because of the wait that it was to end

**Found by** two model testers, working on nodes and on storage.

**How it showed.** The power failed during a move, and a spare did not come back. The moving groups waited for it, and its removal was
refused while groups were moving.

**Cause.** A removal was judged by whether any group moved, since placement cannot say who votes.

**Fix.** For a node that does not answer, each moving group is asked. It releases the node if a quorum of its voters, recovering or not,
holds a membership in which the node has no vote. No evidence means no. The command names those groups, and control refuses it if any
other is unsettled. This needs format 5.

**What remains.** A power cut during a move still makes that group wait for every node, until it is back or removed. Tolerating one
silent node was considered, and is unsafe: it may be the one newcomer that holds the commits.

**Tests.** `hosts::removal`, `placement::tests::a_removal_waits_only_for_the_moving_groups_that_have_not_released_the_node`, and the
case `remove-after-power-cut`.
