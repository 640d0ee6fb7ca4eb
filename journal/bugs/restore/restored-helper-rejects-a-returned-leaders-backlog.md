# A Helper that was restored from before a move back rejected the backlog

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** After the restore, `key rotate-peer` and `task link` were repeated. All 150 reports that had waited at the
  Leader were rejected as `task_expired`.
- **Cause.** The token made the Leader the successor from the next edge, though it had led since its own start.
- **Fix.** A Leader that tells of a forgotten move only spends the token, and keeps its start.
- **Cost.** None.
- **Test.** `tests/cases/restore/restored-helper-rejects-a-returned-leaders-backlog`.
