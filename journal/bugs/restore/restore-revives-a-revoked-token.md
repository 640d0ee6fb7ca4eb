# A restore revived a revoked token

**Found by** a model that read release 0.6.0.

**How it showed.** A collector's token that was replaced after the last backup was taken again after a restore.

**Cause.** Nothing that survives knows of the rotation. Only the operator does, so the restore must ask.

**Fix.** `restore` suspends every collector's and Leader's token in the backup, unless it gets `--keep-tokens`. The operator replaces
those that may have been revoked, and runs `key keep-tokens` for the rest. `restore` and the alarm `tokens_suspended` say so. Admin
tokens, limited tokens and invitations were never restored. The token that a Leader shows is judged by its Helper.

| Question | Chosen | Also weighed |
|---|---|---|
| What is suspended | The token's hash, whoever shows it | A flag on each task. An agreement keeps its collectors' tokens for later tasks, so the next `task apply` would have revived one. |
| What a Leader is told | 503 | 401, as collectors get. A Leader of other software may give a job up for that, and lose its reports. |
| The overlap of a rotation | None for a suspended token | The usual week, which `key keep-tokens` would have given back to the thief. |
| How the others return | One command for the cluster | One for each task, or rotating to the same token. Tasks share tokens, so keeping one task's would have revived another's. Only rotations: each partner's operator would have to act after each restore. |
| Backups of earlier releases | `restore` raises the format before the node first runs | Waiting for the cluster to raise it. The tokens would work until then. |

**Not built.** A Leader could leave a keyed hash of each newest token with a splitsum Helper, and compare after a restore. A revocation
must not wait for the Helper, so one during an outage would still be undone. So would the Helper's own, and any with other software.

**Cost.** One more step after a restore. The suspended hashes travel with each change of the metadata, 32 bytes each, until they are
replaced or kept.

**Tests.** `tests/cases/restore/restore-revives-a-revoked-token`, also with `--helper`, and
`a_suspended_token_works_again_only_where_it_has_been_kept_and_not_replaced`.

**Two slips.** A backup that is made while tokens are suspended holds the suspensions, and `key keep-tokens` did not outdate it. It does
now. Having `restore --keep-tokens` lift them was turned down: the option speaks of what came after the backup, and those tokens were in
doubt before it. So they stay suspended, and `restore` says so (`tests/cases/keys/keep-tokens-leaves-tokens-suspended`). And the alarm's advice
left 11 of its 400 characters for the tasks' names, so it is shorter now (`tests/cases/keys/suspended-tokens-alarm-cuts-its-tasks`).
