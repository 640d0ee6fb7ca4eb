# `status` did not name the witness that every acknowledgement waited for

**Found** by a model, as a tester of release 0.8.0. One node was down, and each sync of another's witness took 1.5 s. Uploads took many seconds, and `status` spoke only of the first node.

**Cause.** While a group lacks a voter, its leader waits for [a second witness](../../decisions/a-second-witness.md). That wait must stay. The slow node is not called degraded, as no pair does better.

**Fix.** A node times the leaders' waits for its witness. If the last took over a second and ended within 30 s, `status` names the node, and both remedies. Timing every sync of the witness
was weighed. An idle one's last sync would then be reported for as long as nothing else was written, though nobody waits for it.

**Test.** The case `slow-witness-beside-a-down-node`.
