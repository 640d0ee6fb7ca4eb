# Open: audit omits applied changes

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A pipeline with a partner's token applies a file of 120 tasks. In further runs it launches one more,
ends one with `ends_after`, and prunes 60. `audit --json` must name each task that a run has changed.

**Cause.** `admin/audit.rs:31`, `admin/mod.rs:221`

**Fix.** None has been tried yet.

**Test.** `tests/cases/audit-omits-applied-changes`, expected to fail.
