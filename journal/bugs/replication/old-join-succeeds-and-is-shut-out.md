# The `join` of 0.4.0 succeeded at format 5, and the node was then shut out

**Found by** a model tester.

**How it showed.** `join` from the binary of 0.4.0 succeeded against a cluster at format 5. The node that it set up was then shut out.

**Cause.** The cluster admitted a node without asking which formats it could read. Once the format is raised, members neither call nor answer a
node that runs an earlier release.

**Fix.** The call names the newest format that the build reads. One that names none counts as format 4, and is refused by a cluster that is past it.

**A second hole,** suspected by a model reading the code: the format could rise between that check and the entry, for as long as a call's body took to arrive. It is now checked again once the
entry is applied, before any certificate is returned. The member then stays listed until it joins again with a newer release, or is removed. Declining the entry itself would have
changed how logs that are already written are applied.

**Cost.** The old binary can no longer set up a node for the new one to run.

**Test.** `the_join_of_the_last_release_is_refused_once_the_format_is_raised`, which runs the case `old-join-is-refused`, and its twin for the mode `during`. That got 200 before.
