# A revoked token outlived the last task that had it

**Found by.** A model that tested the first fixes after 0.6.0.

**How it showed.** A collector's token was replaced on one task, and another agreement's ended task was then deleted.
That agreement's next task took the revoked token.

**Cause.** A rotation spared an agreement while any of its tasks had the old token, and nothing looked again.

**Fix.** From format 7 on, a rotation changes every agreement that has that collector with the old token. Running tasks
keep theirs.

**Cost.** New tasks of every such agreement need the new credential.

**Test.** `tests/cases/keys/revoked-token-outlives-a-deleted-task`.
