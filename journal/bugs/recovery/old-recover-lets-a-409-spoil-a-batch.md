# After any recovery, one 409 could spoil a batch

**Found by** a model tester, who tried to break an unreleased fix.

**How it showed.** Under DAP-09 with a `batch_size`, an hour after a `recover`, a proxy answered 409 once to a job that other
software had counted. The Leader remade the job, and the batch was `batchMismatch`.

**Cause.** Every job was taken to have perhaps changed, for ever after a recovery.

**Fix.** Only a job whose reports were all stored before the recovery is remade, or one that an operator has settled. From
format 7, control dates the recoveries of lanes too.

**What remains.** For reports from before the recovery, a proxy's 409 still looks like the Helper's. That is part of the risk
that `task recover --accept-risk` accepts. Marking each job's ID with the cluster's past would be exact, but five places make
IDs.

**Cost.** Before format 7, if a lane but not control was recovered, such a job needs `task settle`.

**Test.** `old-recover-lets-a-409-spoil-a-batch`.
