# Open: two states share a version

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** By reading the code, two states of the metadata can share a version, so that a node takes stale data
for fresh.

**Cause.** A bundled `Advance` (`control/tasks.rs:480`)

**Fix.** None has been tried yet.

**Test.** There is none yet.
