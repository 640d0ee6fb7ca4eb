# Open: unread refusals pass the memory limit

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Unread HTTP/2 replies on 24 connections take a node past its stated memory.

**Cause.** `http/connection/mod.rs:222`

**Fix.** None has been tried yet.

**Test.** `tests/cases/unread-refusals-pass-the-memory-limit`, expected to fail.
