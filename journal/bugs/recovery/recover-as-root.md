# `recover` as root left a node that could not start

**Found by** a model tester, working on disks.

**How it showed, and why.** Under `sudo`, even a run that changed nothing made `scratch` anew as root, and the node's own user could then not open its
data directory.

**Fix.** Root is refused unless the replicas are root's own, and is told which user to be.

**Test.** The case `recover-as-root`.
