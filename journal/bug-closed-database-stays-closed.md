# Open: closed database stays closed

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** The outbox's connection to IndexedDB ends with no event, as is reported of tabs that Safari has
suspended. The page stands in for Safari, and closes it. One call may fail, but the next must connect again.

**Cause.** `outbox/folder.rs:77,94,97`, `browser/ts/database.ts:56`

**Fix.** None has been tried yet.

**Test.** `tests/cases/closed-database-stays-closed`, expected to fail.
