# Open: fast helper releases twice

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Helper whose clocks step forward releases a bucket early, and again after a restore. The difference
is one measurement.

**Cause.** `helper/aggregate_share.rs:50,92`

**Fix.** None has been tried yet.

**Test.** `tests/cases/fast-helper-releases-twice`, expected to fail.
