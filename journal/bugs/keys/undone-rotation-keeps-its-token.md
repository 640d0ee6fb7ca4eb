# Going back to a collector's earlier token leaves the revoked one in the agreement

Found by a model tester, before 0.7.0. Its report:

**Promise.** PT14 (a replaced token gets 401 once its overlap is over), FM7, and the changelog's fix "Access to new tasks' collections, for a collector's token that had been replaced". Security; plain use, no fault.

**How it showed.** Under an agreement: `key rotate-collector first --collector-key B.pub.json` (default overlap of 7 days). B turns out to have leaked, or to be the wrong file, so `key rotate-collector first --collector-key A.pub.json --overlap 0s`. The command says that A is in force and no other works, which is true of `first`. Every task that `task apply` launches afterwards gives its totals to the revoked B, and 401 to A: `{'first': ['collector'], 'later': ['leaked']}`.

**Cause.** `crates/state/src/control/tokens.rs:131`: `if let (Bearer::Task(task), false) = (named, is_known)`. A is still among the task's tokens during its overlap, so `is_known` is true, and `replace_collector_token` is skipped. The agreement keeps B, and B never enters `replaced_tokens`. The test should be "was not the newest token" (at format 7).

**How often.** Every run. **Ruled out.** `--control` replaces B by a third token, and passes.

**Fix.** At format 7, going back to a token that still overlaps replaces the agreement's too.

**Test.** `tests/cases/keys/undone-rotation-keeps-its-token`.
