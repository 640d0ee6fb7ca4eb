# An invitation outlived a rotation (the first report)

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** An invitation has leaked, so the operator runs `key rotate-admin`, which by docs/guides/operation.md
"also ends invitations". Nobody may join with it afterwards.

**Cause.** `http/dap/mod.rs:198`, `tokens.rs:155`, `agreements.rs:301`

**Fix.** None has been tried yet.

**Test.** `tests/cases/keys/invitation-outlives-rotation`, expected to fail.

**Later.** [It was fixed](invitation-outlives-a-rotation.md), and the case passes.
