# Open: cut line counts as whole

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A cut last line, `[50, 60, 2`, counts as a whole one.

**Cause.** `upload/measurement.rs:60`. Use a real parser.

**Fix.** None has been tried yet.

**Test.** `tests/cases/cut-line-counts-as-whole`, expected to fail.
