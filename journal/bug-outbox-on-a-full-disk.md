# Open: outbox on a full disk

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A device's disk fills up while 200 values are queued. Both operators are up, so flushes must send the
values and free their room. It needs root.

**Cause.** `outbox/folder.rs:77,94,97`, `browser/ts/database.ts:56`

**Fix.** None has been tried yet.

**Test.** `tests/cases/outbox-on-a-full-disk`, expected to fail.
