# After a restore, repeating `key rotate-collector --credential` revokes the token for only one task

Found by a model tester, before 0.7.0. Its report:

**Promise.** PT14, and the remedy in docs/guides/backups.md, step 4: "Repeat any command that came after the backup, above all one that revoked a token". That a restore revives a token is known (`restore-revives-a-revoked-token`). New: its documented remedy fails, with exit 0. Security.

**How it showed.** Tasks `a` and `b` share a collector. After a backup, `key rotate-collector a --credential collector.json --overlap 0s` revokes the leaked token for both. After the Leader's restore the same command exits with 0, and says that older tokens no longer work. But `b` gives its total to the leaked token, and 401 to the collector: `{'a': ['collector'], 'b': ['leaked']}`.

**Cause.** `src/operator/key/tokens.rs:155-158` finds the other tasks by `FindToken` with the file's present token. The restored cluster has never seen that token, so `sharing` is empty, and nothing is said. If the named task does not hold the file's token, the command could go by that task's own tokens, or name the tasks of this key that it leaves alone.

**How often.** Every run. **Ruled out.** The case checks that the first rotation covers both tasks. `--control` rotates only after the restore, and passes.

**Fix.** The command keeps the hashes of the credential's earlier tokens beside it, and also rotates the tasks that hold one. A first fix went by the named task's present token, and [caused a hole](own-credential-takes-other-tasks.md).

**Test.** `tests/cases/keys/repeated-rotation-misses-other-tasks`.
