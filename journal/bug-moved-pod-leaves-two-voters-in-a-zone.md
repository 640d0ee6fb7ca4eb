# Open: A pod that comes up in another zone leaves two of control's voters in one zone, and status says healthy (new with 2b85c1fc)

Found by a model tester, before 0.7.0. Its report:

Promise: RP9; deployment.md "Groups span three zones if the cluster has three"; kubernetes.md "It may come up in any zone".
Showed: six pods in zones abcabc. splitsum-2 gets new volumes and comes up in a. After 70 s (replace_after_secs=30) the cluster is
"healthy", 0 moving, with no note, and its first triple is a, b, a. Losing zone a then stops control, three lanes and a shard, though
three nodes run in b and c.
Cause: crates/state/src/control/members.rs:328 changes a placed member's zone. placement/swaps.rs mends a triple only with a spare or
surplus node of the missing zone, and never retires it, while plan.rs:225 refuses to form such a triple. crates/admin/src/status.rs has no
problem or note for a group whose majority shares a zone. The case passes if either is mended.
How often: 2 of 2. --control (the old zone) passes. Before this commit such a pod could not join at all.

**Fix.** None was tried, for lack of time. The planner would have to retire one of the two triples. The change that let the pod join is kept, since its triple otherwise runs on two nodes.

**Test.** `tests/cases/moved-pod-leaves-two-voters-in-a-zone`, expected to fail.
