# Open: empty disk recalls nobody

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** The manual's remedy of an empty disk leaves all three nodes running, and control down.

**Cause.** `replica/membership.rs:306` waits without end, so the recall never runs.

**Fix.** None has been tried yet.

**Test.** `tests/cases/empty-disk-recalls-nobody`, expected to fail.
