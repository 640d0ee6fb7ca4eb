# A case failed when a node freed its log

**Seen.** In CI, `recover-while-catching-up` ended with `FileNotFoundError`. Only that line was kept, so the place is not proven.

**Cause, by reading.** The case lists a running node's segments and then reads each one's size, while it waits for the node to delete
them. It also lists checkpoints while a snapshot replaces their folder. Python's `Path.glob` raises if a folder vanishes under it.

**Fix.** The rig's `sizes` leaves out what vanishes, and the cases that list a running node's files use it. An error's verdict now
names the case's lines.
