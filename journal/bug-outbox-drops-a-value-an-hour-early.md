# Open: outbox drops a value an hour early

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** With buckets of over a day, a value that is an hour early is dropped.

**Cause.** `outbox.rs:85,98` compare with a rounded time.

**Fix.** None has been tried yet.

**Test.** `tests/cases/outbox-drops-a-value-an-hour-early`, expected to fail.
