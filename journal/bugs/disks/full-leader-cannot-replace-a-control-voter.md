# A Leader whose disks are full cannot replace a lost voter of control

**Found by** a model tester, who tried to break [the reserve for control's results](full-leader-strands-a-control-voter.md). It happened before results moved to files too.

**How it shows.** Six nodes had 95 MB of results, a small reserve, and a backlog that had filled every disk. One voter was killed. Its replacement stayed at "has yet to catch up in control", and
with a second voter down old results got 503. It healed about 20 s after the backlog began to drain. Nothing was lost.

**Cause,** by reading. A node learns the size of control's results from its own replica, so one that has none keeps no room for them, and refuses the snapshot.

**Fix.** Control's leader tells every node how much room a replica takes, and a node with little room takes control before any other group. See
[health by progress](../../decisions/health-by-progress.md).

**Tests.** `so_has_that_of_a_node_that_does_not_hold_the_source_yet`, `a_node_with_little_room_takes_the_source_before_any_other_group`, and the case `full-spare-takes-control`.
