# Open: six pods found two clusters

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Six pods can found two healthy clusters behind one Service.

**Cause.** `setup/unattended.rs:116` asks only founders.

**Fix.** None has been tried yet.

**Test.** `tests/cases/six-pods-found-two-clusters`, expected to fail.
