# Open: outbox blocked by one value

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** One flipped bit in the queue blocks every other value.

**Cause.** `upload.rs:247`

**Fix.** None has been tried yet.

**Test.** `tests/cases/outbox-blocked-by-one-value`, expected to fail.
