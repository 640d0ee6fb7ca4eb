# After a zone's outage, groups kept two voters in one zone

**Found by** two model testers, working on a cluster's history and on nodes.

**How it showed.** A zone of a six-node cluster came back after its nodes had been replaced. `status` was healthy, and the next outage of a
zone stopped groups. Three nodes that came back together formed a new triple, with new lanes.

**Cause.** A returning node took the first place that it improved at all, which could relieve a node in two triples and leave the zones
wrong. With no spare left, nothing mended that. And spares that were waiting for their turn to mend were free to form a triple.

**Fix.** From format 5, `placement/swaps.rs`: zones come first; a triple may take a node that shares its zone in another, which also mends
what 0.4.0 left; and only spares that no swap will need form triples. A triple takes no node whose own triple needs it, or the first node
of a third zone would be drawn into every triple.

**Cost.** A cluster that 0.4.0 left with two voters in one zone moves groups once after its upgrade. Extra lanes that it made stay.

**Tests.** `placement::tests::nodes_that_were_lost_together_take_their_share_again_and_add_no_lane` and
`triples_that_each_have_two_nodes_in_one_zone_exchange_them`.
