# Open: grown copy counts twice

Found by a model tester, who tried to break a fix. Its report:

Kind: wrong. `retry-after-a-deployment-counts-twice --copied` by another way. Tester break-restore, commit 6e94bcb1.

Promise: clients.md: the same command counts every line once, and input that "has grown since a failure" sends nothing.

The next release has a copy of the file, and one line is appended. The same command exits with 0: 151 lines count 301.

Cause: `Unfinished::begin` (src/clients/upload/unfinished.rs:223) skips another file's state unless the digests are equal, and `judge_other_file` leaves `More`.

Repeated 2 of 2. The control passes.

**Fix.** None has been tried yet.

**Test.** `tests/cases/grown-copy-counts-twice`, expected to fail.
