# An old restore reset sums after an upgrade

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** A move that had begun at format 6 was called off at format 7, and the Helper dropped 100 counted
  reports.
- **Cause.** Format 6 had forgotten the earlier Leader's generation, so format 7 took it for news.
- **Fix.** As format 7 begins, each moved task counts its earlier Leaders' restores so far as heard.
- **Cost.** One that was never heard, or comes within five minutes, leaves its bucket mismatched.
- **Test.** `tests/cases/upgrade/old-restore-wipes-sums-after-an-upgrade`.
