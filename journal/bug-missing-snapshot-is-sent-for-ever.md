# Open: missing snapshot is sent for ever

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A missing snapshot is retried without end.

**Cause.** `replica/snapshot.rs:53`

**Fix.** None has been tried yet.

**Test.** `tests/cases/missing-snapshot-is-sent-for-ever`, expected to fail.
