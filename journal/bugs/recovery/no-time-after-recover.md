# A cluster had no time after `recover`

**Found by** a model tester, working on nodes.

**How it showed.** Two of control's machines were lost, and `recover` made the third its only voter. Nothing could join, no spare
stepped in, and nothing was collected.

**Cause.** Cluster time needed a majority of the nodes that control is *placed* on. Changing the placement needs the time.

**Fix.** When most of those are silent, a node asks control's replicas who votes. If control is up on other voters, or on one,
their clocks give the time, and other members make up three. So a survivor's wrong clock is still outvoted wherever there are
spares. One clock alone counts only if it is the only voter's, as a founder's does.

Falling back on any clocks that answer was rejected, since a node that is cut off would then believe its own.

**Cost.** While control is down, a failed reading of the clocks takes up to 2 s longer.

**Test.** `operators::members::after_two_of_controls_machines_are_lost_recover_gives_a_cluster_that_knows_the_time_and_grows`.
