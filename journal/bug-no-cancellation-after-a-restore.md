# Open: no cancellation after a restore

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** After a Leader's restore, a job that has begun can never be cancelled.

**Cause.** `helper/gate.rs:126` is not stamped. Let the types demand that.

**Fix.** None has been tried yet.

**Test.** `tests/cases/no-cancellation-after-a-restore`, expected to fail.
