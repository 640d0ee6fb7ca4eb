# One node that could not reach the Helper blocked every hour

**Found by** a model tester, working on long histories.

**How it showed.** With one Leader node cut off from the Helper alone, its lanes' reports stayed pending and no batch
was released.

**Cause.** The node was otherwise sound, so it kept its lanes.

**Fix.** A node whose request gets no reply probes that address itself and through two other members. While only they
get through, its requests go by way of one of them (`peer/detour.rs`). Handing lanes over would have needed rules
against all three stepping aside during a true outage, and would not have helped control's leader.

**Cost.** A new call between nodes, from format 5. Jobs on a detour cross the cluster's own network once.

**Test.** `a_node_that_alone_cannot_reach_the_helper_holds_up_no_batch`, in
`crates/lab/tests/sim/foreign_helper/slowness.rs`.
