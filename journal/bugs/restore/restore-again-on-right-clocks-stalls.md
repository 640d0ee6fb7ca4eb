# A second restore, on right clocks, stalled for good

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** After a restore on clocks 100 s ahead, a second on right ones got 503 for every job.
- **Cause.** Restores are ordered by their dates, and a partner heard of one that was up to five minutes ahead. The second
  then passed for an earlier one.
- **Fix.** A partner hears of a restore only once its own time has reached that date.
- **Not taken.** Taking any other date for news. An earlier restore that ran again would then drop the present one's sums.
- **Cost.** After a restore, jobs wait for as long as its clocks are ahead of the partner's.
- **What is left.** A second restore on clocks that are slow, by more than the time since the first, still [passes for an
  earlier one](second-restore-on-slow-clocks-stalls.md). A third on right clocks ends that.
- **Test.** `tests/cases/restore/restore-again-on-right-clocks-stalls`, also with `--leader`.
