# A restored Helper could not replace an agreement's token

**Found by** a model tester, on release 0.8.0.

**How it showed.** The backup held an agreement and none of its tasks. `key rotate-peer` needed a task, and the Leader could launch none while
its token was suspended. The only way on, `key keep-tokens`, revived a revoked token.

**Cause.** Control could rotate a partner's token, but the admin API named only tasks.

**Fix.** `key rotate-peer --partner NAME`. It is a call of its own: a node of 0.8.0 would skip a new field of `rotate-token`, find no task,
and replace the admin token.

**Test.** `restored-helper-cannot-replace-an-agreements-token`.
