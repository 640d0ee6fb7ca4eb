# Open: restore renews keep results

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A task has `keep_results = "1d"`. Twenty hours after a release, the Leader makes a backup, and is
restored from it. It then runs for eight hours more, so the result must be deleted.

**Cause.** `losses.rs:283`, `partner_watch.rs`

**Fix.** None has been tried yet.

**Test.** `tests/cases/restore-renews-keep-results`, expected to fail.
