# Open: ended task cannot keep results

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A task with `keep_results = "1d"` has been pruned. The operator now wants to keep its results for 90
days. Either `task keep-results` or `task apply` must do that, at both operators.

**Cause.** `apply.rs:187`, `helper/partner.rs:109`

**Fix.** None has been tried yet.

**Test.** `tests/cases/ended-task-cannot-keep-results`, expected to fail.
