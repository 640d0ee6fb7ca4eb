# A superseded machine that still ran deposed its replacement without end

**Found by** a model tester of earlier fixes.

**How it showed.** A machine froze, and its node was started on another, which got its address. The first thawed, and could call out. The new machine's replicas
then began a recovery about five times a second, and with one more node stopped no group had a leader. Nothing was lost.

**Cause.** [A superseded sender is told so](../upgrade/second-upgrade-freezes-groups.md), and at once began a newer incarnation. That superseded the other machine, which did the same.

**Fix.** A superseded replica stays closed until another member's call reaches its node. Only one machine has the address, and partners call it on every beat. The other may still
depose it once, if it restarts or finds old calls in its sockets.

**Cost.** A node that has come home begins its recovery up to six ticks later.

**Test.** `moving::a_second_machine_that_nobody_can_call_does_not_depose_the_first_again_and_again`.
