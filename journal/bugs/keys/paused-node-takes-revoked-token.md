# A paused node took a revoked token (the first report)

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Leader's node is paused with SIGSTOP. Meanwhile the collector's token is replaced with no overlap,
and then an hour is uploaded and collected. 20 s later, the old token asks the paused node for that hour, on a
connection that it has kept, and the node goes on. It must answer 401 or 503, or close the connection.

**Cause.** `http/dap/mod.rs:198`, `tokens.rs:155`, `agreements.rs:301`

**Fix.** None has been tried yet.

**Test.** `tests/cases/keys/paused-node-takes-revoked-token`, expected to fail.

**Later.** [It was fixed](paused-node-takes-a-revoked-token.md), and the case passes.
