# Open: recover while catching up

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** After `recover` on a node that was catching up, `log_incomplete` lasts 90 days, and no later log is
freed.

**Cause.** `sole_voter.rs:73`, `relocate.rs:131`. Write the missing reports off in the ledger.

**Fix.** None has been tried yet.

**Test.** `tests/cases/recover-while-catching-up`, expected to fail.
