# Open: old restore wipes sums in a move

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A task moves from a Leader that was once restored, and still runs. After `key rotate-peer`, the
Helper drops all counted reports.

**Cause.** `helper/status.rs:45`, `generations.rs:59`. Keep generations by cluster.

**Fix.** None has been tried yet.

**Test.** `tests/cases/old-restore-wipes-sums-in-a-move`, expected to fail.
