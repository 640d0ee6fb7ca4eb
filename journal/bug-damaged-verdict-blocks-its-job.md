# Open: damaged verdict blocks its job

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** After a Leader's crash, one flipped bit at the Helper blocks the resent job and its hour, while
`status` is healthy.

**Cause.** A query's storage error never stops the replica (`replica/requests.rs:137`).

**Fix.** None has been tried yet.

**Test.** `tests/cases/damaged-verdict-blocks-its-job`, expected to fail.
