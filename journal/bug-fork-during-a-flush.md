# Open: fork during a flush

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Python program flushes in a thread, and forks a worker while that flush waits for the Helper's key,
which is a second late. Later the worker flushes too. Another process then records 20 values, and its flushes must send
them.

**Cause.** `upload.rs:303`, `outbox/folder.rs:85`, `browser/ts/index.ts:97`

**Fix.** None has been tried yet.

**Test.** `tests/cases/fork-during-a-flush`, expected to fail.
