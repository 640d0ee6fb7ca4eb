# `status` was healthy while a restarted node was far behind

**Found by** a model tester of the operator's tools.

**How it showed.** With a backlog and narrow links, a node came back from 40 s away. `status` was healthy 6 s later, while it was 1,896 entries behind. The next node was
stopped, as the manual says, and 6,307 of 39,000 uploads got 503.

**Cause.** A voter counted as in service if its disk was its own and it heard from a leader. Nothing looked at how far it had come.

**Fix.** A leader times how long each follower takes to sync and apply what the leader had applied. After 40 ticks the follower is behind, until that takes 16 or fewer. `status` then
names it, and `followers_behind` counts it. Comparing the nodes' indexes in `status` was rejected on paper: they are read at different moments, and entries come at any rate.
A first attempt went by what the follower had applied, and missed one whose log hung. The same tester then found that a leader that was cut off called the two sound nodes behind.
Only one with a quorum now speaks, which `tests/cases/commands/commands-believe-a-cut-node` checks.
The alert first added the two gauges, and so could not fire for a node without the new one. The test of the alerts caught that.

**What remains.** A new leader needs those 40 ticks to notice, and one of 0.4.0 does not look.

**Cost.** A rolling restart waits until each node has caught up.

**Tests.** `a_leader_names_a_follower_that_answers_but_is_behind_until_it_has_caught_up`, and the two in `replica/lag.rs`.
