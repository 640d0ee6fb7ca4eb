# The `join` of 0.4.0 succeeds at format 5, and the node is then shut out (open)

**Found by** a model tester, and seen once.

**How it shows.** `join` from the binary of 0.4.0 succeeds against a cluster at format 5. The node that it sets up is then shut out.

**Cause,** from reading the code. The cluster admits a node without asking which formats it can read. Once the format is raised,
members neither call nor answer a node that runs an earlier release.

**No fix was tried.** Join and run new nodes with this version's binary.

**Test.** None yet.
