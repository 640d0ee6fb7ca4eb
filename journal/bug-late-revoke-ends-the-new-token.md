# Open: late revoke ends the new token

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A limited token is replaced: `token revoke NAME`, and then `token new NAME`. A node is paused with
SIGSTOP just as the revocation arrives, so the command goes on to the next node, and succeeds. When the paused node goes
on, the new token must stay in force. A TCP relay only times the signal, and keeps the node's connection open.

**Cause.** `admin/audit.rs:31`, `admin/mod.rs:221`

**Fix.** None has been tried yet.

**Test.** `tests/cases/late-revoke-ends-the-new-token`, expected to fail.
