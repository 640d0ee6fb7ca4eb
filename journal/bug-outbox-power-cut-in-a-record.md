# Open: outbox power cut in a record

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A power cut during `record` deletes the confirmed value before it.

**Cause.** `outbox/queue.rs:51,76`. End and checksum each line. Old queues must still open.

**Fix.** None has been tried yet.

**Test.** `tests/cases/outbox-power-cut-in-a-record`, expected to fail.
