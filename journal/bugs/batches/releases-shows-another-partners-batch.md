# `releases` showed another partner's batch (the first report)

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Helper has two partners, and gives the first a read-only token. No reply to that token's call of
`releases` may say anything of the second one's batches.

**Cause.** `admin/inspect.rs:85`, `launches.rs:187`, `releases.rs:73`

**Fix.** None has been tried yet.

**Test.** `tests/cases/batches/releases-shows-another-partners-batch`, expected to fail.

**Later.** [It was fixed](releases-shows-anothers-batch.md), and the case passes.
