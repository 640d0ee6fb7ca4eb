# A Leader whose disks are full cannot replace a lost voter of control (open)

**Found by** a model tester, who tried to break [the reserve for control's results](bug-full-leader-strands-a-control-voter.md). It happened before results moved to files too.

**How it shows.** Six nodes had 95 MB of results, a small reserve, and a backlog that had filled every disk. One voter was killed. Its replacement stayed at "has yet to catch up in control", and
with a second voter down old results got 503. It healed about 20 s after the backlog began to drain. Nothing was lost.

**Cause,** by reading. A node learns the size of control's results from its own replica, so one that has none keeps no room for them, and refuses the snapshot.

**No fix was tried.** Every node would have to be told the size. That may not be enough, since the lost node's lanes move to the same node, and took it down to 4 MB. Control would have to move first.

**Test.** `so_has_that_of_a_node_that_does_not_hold_the_source_yet` is expected to fail. It shows the missing room, and not the wait.
