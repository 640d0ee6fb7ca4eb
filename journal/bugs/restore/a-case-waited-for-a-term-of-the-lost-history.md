# A case waited for a term of the history that it had thrown away

**Seen** once in 731 runs of cases in CI. `whole-restore-goes-unnoticed --elections` ended with "an election did not happen within 30 s". A model looked for the cause.

**Cause.** The case's own. It kills control's leader 36 times, and took that to be the node that had logged the highest term. But the logs outlive the restore. If the nodes
had held more elections after the copy was made than the restored ones had yet, it killed a node that did not lead, or waited for a term that one election could not reach.

**Shown.** With a print of the logged terms added, 2 of 18 runs on a busy machine failed with the same words. In one the lost history had reached term 6, and the restored one
term 4. In the other they were 5 and 3. Two pauses of the leader before the restore also made it fail, at the first try.

**Ruled out.** A hang or a slow election: 285 kills in a row, on the same machine, each had a new leader within 0.98 s, and the median was 0.62 s. A halt would have ended that run.

**Fix.** The case reads only what has been logged since the restore. Its limits are unchanged, and each of its 36 kills now hits the last winner of an election in the restored cluster.
