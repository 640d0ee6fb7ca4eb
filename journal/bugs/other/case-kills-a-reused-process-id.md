# A case could kill another test's node

**Seen.** In a run of all cases on a shared machine, a node of `lost-helper-rejects-backlog` got a SIGTERM that its case had not sent.
That machine had 32,768 process IDs and used them all every 37 s. The sender is unknown, and was probably no test: none sends that
signal to an ID that it has not just checked.

**Found by that search.** The packages' cases killed each child's process group as they cleaned up, also when the child had ended
long before. Every local node leads a group, so one that had got that ID would have died. This was not seen to happen.

**Fix.** The group is left alone if the child has been waited for and its ID is in use again.
