# A second restore of a Leader stalled for good

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** The Helper answered each job with 503.
- **Cause.** The backup had not heard the Helper under the agreement, so the second restore named no generation. The
  Helper knew the first one's, and took the jobs for the lost cluster's.
- **Fix.** At format 7 a task under an agreement always gets a generation. A Helper also sets one aside if the Leader's
  testimony shows a later restore.
- **Test.** `tests/cases/restore/second-restore-stalls-for-good`.
