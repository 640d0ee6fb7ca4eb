# `key rotate-collector a --credential FILE` gives FILE's holder tasks that never had that credential

Found by a model tester, before 0.7.0. Its report:

**Kind:** security, plain use. **A regression of 1e9c155d:** e223a3ef passes.
**Promise:** `--help`: the credential "gets the new token, for every task that uses it".
**How it showed:** tasks a and b share collector.json. The operator gives a alone a credential of its own (`key new-collector own.json --same-key-as
collector.json`, `key rotate-collector a --credential own.json --overlap 0s`). Task b is rotated too: its real collector is locked out, and own.json gets b's totals.
The command says "b has the same credential", which is false, and exits with 0.
**Cause:** src/operator/key/tokens.rs:156 always sends `or_that_of`, and server/src/admin/keys.rs:106 then adds every task that shares a's present token,
whatever FILE holds. It cannot tell this from a repeat after a restore. Apply it only if the cluster was restored since that task's last rotation, or ask first.
**How often:** every run. **Ruled out:** `--control` (the same credential through `--collector-key`) passes.

**Fix.** That change is undone. The command goes only by tokens that this credential's file has had.

**Test.** `tests/cases/keys/own-credential-takes-other-tasks`.
