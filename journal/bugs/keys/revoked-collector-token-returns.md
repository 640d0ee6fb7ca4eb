# New tasks took a revoked collector's token

**Found by.** A model that tested release 0.6.0.

**How it showed.** After `key rotate-collector`, a new task took the leaked token and refused its successor, if `partner
collectors` had been run since or the task belonged to another agreement.

**Cause.** The public file kept the old token's hash, and the cluster believed any file. A rotation changed only its own
task's agreement.

**Fix.** A rotation rewrites the public file beside the credential. From format 7 on it also changes each agreement that
has the old token, and control remembers that token and refuses it for new agreements, collectors, and
proposed or imported tasks. For tokens that 0.6.0 replaced, `partner collectors` refuses one that none of that
collector's tasks has.

**Cost.** Control keeps 32 bytes for each replaced token.

**Test.** `tests/cases/keys/revoked-collector-token-returns`, plain and with `--idle-partner` and `--stale-file`.
