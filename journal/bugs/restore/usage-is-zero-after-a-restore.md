# `partner usage` billed 0 after a restore

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** It gave 0 for 100 released reports, as if that were exact.
- **Cause.** Counts live in lanes and shards, which no backup holds.
- **Fix.** Like the ledger, the command now says that its figures are incomplete, for a range that begins before a
  restore or an old copy. The counts themselves are gone.
- **Test.** `tests/cases/restore/usage-is-zero-after-a-restore`.
