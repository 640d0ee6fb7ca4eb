# A node that had rebuilt a replica with a bad inode never started again

**Found by** a model tester.

**How it showed.** The replica was rebuilt, and the node exited at its next start.

**Cause.** The damaged folder had been moved to scratch space, and a start demanded that all of that be deleted. The
file system refuses to delete a bad inode.

**Fix.** A leftover that cannot be deleted is logged and left. Names there are random, so nothing ever reads it.

**Cost.** None.

**Test.** `rebuilt-node-never-starts-again`.
