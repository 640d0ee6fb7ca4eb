# `join` took the name of a running member whose disk hung

**Found by** a model tester, working on nodes. No release had it.

**How it showed, and why.** `join` asked for the member's clock to see whether it ran. A node with a broken disk had just been made to refuse that, so
that it is replaced.

**Fix.** `join` takes a refusal as a sign of life. Asking about the format instead failed, since such a node refuses that too. Drains and removals still take such a node for gone, since groups may be waiting for it.

**Test.** The case `join-over-hung-disk`.
