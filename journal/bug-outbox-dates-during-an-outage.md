# Open: outbox dates during an outage

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** The outbox dates its values while the Leader is down, and loses them all once that hour is collected.

**Cause.** A key is taken as proof that the Leader can store (`upload.rs:336`). Undo a date that provably never left.

**Fix.** None has been tried yet.

**Test.** `tests/cases/outbox-dates-during-an-outage`, expected to fail.
