# A restore on fast clocks closed 30 days at the healthy Leader

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** Uploads were refused for 30 days, and a second restore passed for an earlier one.
- **Cause.** The restore was dated by the new clocks at once, and the partner took any date.
- **Fix.** A restore waits ten minutes, with an alarm, if its clocks are over two days beyond the backup and
  `--lost-at`. Neither role takes in a generation, a testimony or an edge that lies in its future, so a second restore
  mends the first.
- **Not taken.** Dating by proven time, or clamping the edge. Both could release a bucket twice.
- **Cost.** Ten minutes for an old backup without `--lost-at`. Clocks that are less far ahead, or stay so, need that
  second restore.
- **Test.** `tests/cases/restore/restore-on-fast-clocks-closes-the-leader`, also with `--again` and `--a-day`. The last showed
  that refusing the generation is not enough: the testimony made the Leader call the second restore an old copy.
