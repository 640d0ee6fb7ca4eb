# Open: usage ignores x wing

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Both operators offer X-Wing. `partner usage` must give the reports' size as uploads, to within a
tenth.

**Cause.** `admin/usage.rs`

**Fix.** None has been tried yet.

**Test.** `tests/cases/usage-ignores-x-wing`, expected to fail.
