# Open: rebuilt node never starts again

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A node that rebuilt a replica with a bad inode never starts again.

**Cause.** `disk/mod.rs:160`

**Fix.** None has been tried yet.

**Test.** `tests/cases/rebuilt-node-never-starts-again`, expected to fail.
