# Open: outbox with a wrong clock

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** One flush on a device clock that is two hours slow loses the queue.

**Cause.** `outbox.rs:85`

**Fix.** None has been tried yet.

**Test.** `tests/cases/outbox-with-a-wrong-clock`, expected to fail.
