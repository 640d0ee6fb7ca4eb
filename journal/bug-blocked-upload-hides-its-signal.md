# Open: blocked upload hides its signal

Found by a model tester, who tried to break a fix. Its report:

Kind: wrong. `retry-beside-a-stopping-upload` by another way. Tester break-restore, commit 6e94bcb1.

Promise: clients.md: "An upload that gets a signal always fails, and its retry is refused until it has gone."

A piped `upload --json` whose output is unread gets SIGTERM. The retry, 2 s later, exits with 0 as a new upload: 3,000 lines count 6,000.

Cause: only the `select!` loop saves `is_stopping` (src/clients/upload/stream.rs:81), and it is blocked in the write in `Tally::record`.

Repeated 2 of 2. The control passes.

**Fix.** None has been tried yet.

**Test.** `tests/cases/blocked-upload-hides-its-signal`, expected to fail.
