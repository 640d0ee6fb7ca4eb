# Open: left page keeps the outbox busy

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A page in Firefox flushes when it is hidden, as telemetry usually does, and the visitor follows a
link within the site. No tab is flushing after that, so the next page's flushes must send what both pages have recorded.

**Cause.** `upload.rs:303`, `outbox/folder.rs:85`, `browser/ts/index.ts:97`

**Fix.** None has been tried yet.

**Test.** `tests/cases/left-page-keeps-the-outbox-busy`, expected to fail.
