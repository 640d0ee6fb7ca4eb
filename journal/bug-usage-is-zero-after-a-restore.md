# Open: usage is zero after a restore

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Helper counts and releases 100 reports, makes a backup, and is restored from it. `partner usage`,
by which it bills, must then give those 100 reports, or say that its figure is incomplete.

**Cause.** `admin/usage.rs`

**Fix.** None has been tried yet.

**Test.** `tests/cases/usage-is-zero-after-a-restore`, expected to fail.
