# A pod that came up in another zone left two of control's voters in one zone

Found by a model tester, before 0.7.0. Its report:

Promise: RP9; deployment.md "Groups span three zones if the cluster has three"; kubernetes.md "It may come up in any zone".
Showed: six pods in zones abcabc. splitsum-2 gets new volumes and comes up in a. After 70 s (replace_after_secs=30) the cluster is
"healthy", 0 moving, with no note, and its first triple is a, b, a. Losing zone a then stops control, three lanes and a shard, though
three nodes run in b and c.
Cause: crates/state/src/control/members.rs:328 changes a placed member's zone. placement/swaps.rs mends a triple only with a spare or
surplus node of the missing zone, and never retires it, while plan.rs:225 refuses to form such a triple. crates/admin/src/status.rs has no
problem or note for a group whose majority shares a zone. The case passes if either is mended.
How often: 2 of 2. --control (the old zone) passes. Before this commit such a pod could not join at all.

**Fix.** From format 7, a triple that has no other way to span the zones shares a node with another triple, as it already does when a
node is lost. A new node in that zone relieves it. No node joins a third triple this way, lest one node in a new zone get every group.
`status` has a note for the groups that one zone's loss would still stop.

**Wrong guesses.** Retiring a triple is not needed.

**Cost.** That node carries two triples. Nodes that join zone by zone cause some more moves.

**Test.** `tests/cases/deploy/moved-pod-leaves-two-voters-in-a-zone`, in which a note no longer suffices, and
`triples_share_a_zones_last_node_until_it_has_another`.
