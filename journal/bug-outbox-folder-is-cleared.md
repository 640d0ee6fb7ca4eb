# Open: outbox folder is cleared

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A cleaner deletes an empty outbox's folder while its program runs. Later values must be stored and
sent, as the browser package's are once its database is deleted.

**Cause.** `outbox/folder.rs:77,94,97`, `browser/ts/database.ts:56`

**Fix.** None has been tried yet.

**Test.** `tests/cases/outbox-folder-is-cleared`, expected to fail.
