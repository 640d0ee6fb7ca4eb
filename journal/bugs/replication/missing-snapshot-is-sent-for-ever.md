# A snapshot whose folder was missing was retried without end

**Found by** a model tester.

**How it showed.** A drain never ended, and the lane's leader logged no error.

**Cause.** The sender took a missing folder as proof that compaction had deleted it.

**Fix.** It asks the replica's own list of checkpoints. One that is listed must be there, and otherwise the replica is
rebuilt.

**Cost.** None.

**Test.** `missing-snapshot-is-sent-for-ever`.
