# Open: outbox after a restore

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** The outbox deletes its queue at a restored Leader, or on `unrecognizedTask`.

**Cause.** `outbox/queue.rs:109` calls those refusals final.

**Fix.** None has been tried yet.

**Test.** `tests/cases/outbox-after-a-restore`, expected to fail.
