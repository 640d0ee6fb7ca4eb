# A pandas table counted its column numbers (the first report)

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A program gives `record` one row of a pandas table at a time, each as a table of one row. The row's
numbers must count, or the value must be refused. The control gives each as a Series. It installs pandas if that is
missing.

**Cause.** `python/outbox.rs:16` takes whatever converts. Take only what is unambiguous.

**Fix.** None has been tried yet.

**Test.** `tests/cases/packages/frame-counts-its-column-numbers`, expected to fail.

**Later.** [It was fixed](python-takes-whatever-converts.md), and the case passes.
