# Open: signal fails record

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Two threads record, in a program that has an interval timer whose handler does nothing. No `record`
may fail for that signal, as no call of Python's own does.

**Cause.** `outbox/folder.rs:77,94,97`, `browser/ts/database.ts:56`

**Fix.** None has been tried yet.

**Test.** `tests/cases/signal-fails-record`, expected to fail.
