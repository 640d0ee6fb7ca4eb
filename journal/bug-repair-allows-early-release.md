# Open: repair allows early release

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A repair lets a Helper release early again, so a restore can release a bucket twice.

**Cause.** "Settled" is a range of keys (`backups.rs:94`).

**Fix.** None has been tried yet.

**Test.** `tests/cases/repair-allows-early-release`, expected to fail.
