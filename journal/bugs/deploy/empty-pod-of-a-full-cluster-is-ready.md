# In a full cluster an empty pod passes /readyz at once, so moving to larger volumes takes a lane's majority (gap in 2b85c1fc)

Found by a model tester, before 0.7.0. Its report:

Promise: kubernetes.md "It is ready only once it holds its copies again"; "Wait until it is ready before you replace the next".
Showed: a Leader's three disks are down to their reserve, with a backlog. One pod gets a larger, empty volume, and answers 200 "full"
while it lacks the lane with the backlog. The next pod is replaced 3 s later (the copy is small; a real one outlasts minReadySeconds).
That lane then has no replica in service (watched for 75 s, with room on all disks), and 3,000 acknowledged reports cannot be collected.
`status` says only "fewer than three replicas are in service". By reading, replacing the third pod would lose them for good.
Cause: crates/server/src/probe.rs:43 turns only `Readiness::Ready` into Unready while `is_catching_up`. `Full` passes, and metrics.rs:40 gives 200.
How often: 3 of 3. --control (disks with room) passes. Not a regression: before, every empty pod was ready.

**Fix.** A node that lacks its copies is unready, whatever else it is.

**Test.** `tests/cases/deploy/empty-pod-of-a-full-cluster-is-ready`.
