# After a Leader's outage, new reports went into a batch that had expired at the Helper (partly open)

Found by a model tester, after the [fix for a like bug](expired-batch-takes-new-reports.md).

**How it showed.** A batch's oldest report expired at the Helper while the Leader was down. 98 of the next 200 reports
filled that batch, which gave no result.

**Cause.** The Leader judged the batch by its watermark, which takes a while to catch up after a stop.

**Fix.** From format 7, a job that asks for places first ends the filling batch if that is due to expire by cluster time.

**Cost.** If most voters' clocks are ahead, an unfilled batch can end that much before its time.

**Test.** `tests/cases/batches/outage-fills-an-expired-batch`.

**Later.** [Only proven time ends a batch](../clocks/step-after-an-outage-expires-a-batch.md), so new reports waited ten minutes.

**Fixed if the machines have not rebooted.** A node keeps its proven time across a restart, on the machine's monotonic clock, and releases went by
that already. Places now do too (`--at-once`).

**Open after a reboot.** Nothing of the Leader's then tells a long stop from clocks that are ahead. The Helper's proven time could end the expired batch, since
it can end that batch anyway. But the new batches would still wait as long: their release goes by the Leader's own time, or a Helper that lies could
have reports released twice across a restore. So no result would come sooner. `--at-once --reboot` is expected to fail.
