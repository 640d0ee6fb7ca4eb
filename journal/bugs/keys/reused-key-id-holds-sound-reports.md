# Open: a reused key ID holds sound reports

**Found by** a model tester, in [an unreleased fix](new-key-under-a-lost-id-burns-the-backlog.md), which caused it.

**How it showed.** Other software rotated between two IDs. 100 reports for its third key waited with `reports_held`. None was lost.

**Cause.** Every report from before the Leader saw the change waits, since a report names only the ID.

**Why it is open.** There was no time. The earlier fix stays, since without it a backlog is lost. To try: hold reports only if the
displaced key was still advertised at the last poll, which control does not yet record.

**Test.** `reused-key-id-holds-sound-reports`, expected to fail.
