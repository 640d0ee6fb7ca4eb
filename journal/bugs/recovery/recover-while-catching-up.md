# After `recover` on a node that was catching up, its lanes never freed their logs

Found by a model tester, on release 0.6.0.

**How it showed.** `log_incomplete` lasted until the reports expired, and no later log was deleted.

**Cause.** The survivor had a snapshot which listed reports, and neither their entries nor the later ones that finished
them.

**Fix.** From format 7, the leader of a lane that has been recovered writes off whatever lies before its log's start, by
a replicated command. The ledger shows the reports as `report_dropped`. Their buckets follow from what is pending and
not found. The rest of a run that straddles the start is kept. A job in doubt waits for `task settle`, which the alarm
names.

**What was turned down, or remains.** The hours that the lost nodes had counted with the Helper are still withheld.

**Cost.** One reading of the lane's late runs after such a recovery.

**Test.** The case passes with `--leave-old-hour`. Without that it failed at times, for the withheld hour's alarm.
See `tests/cases/recovery/recover-while-catching-up`, and two tests of `WriteOff` in `state/tests/machines/late.rs`.

**Why the withheld hour stays open.** The Leader's shares of those reports were only on the lost disks, so no exact total exists, and the alarm is true. What could
be mended is that `task recover --drop-reports` does not end the alarm. Buckets expire only from the oldest on, so that would also destroy every earlier hour that is sound. It was not built.

No build can release that hour. The survivor is down for all 60,000 uploads, and the others have freed those entries before it returns. Its
snapshot is from before they were counted, so it has neither shares nor sums. The Helper's sums are uniformly random without them. Nor can
`recover` usefully refuse, since the other disks are gone before it runs. A survivor that has every report and lacks only jobs does hold
an exact total. To reach it, the Helper would have to take those jobs back, which was [turned down](recover-under-load-withholds-hours.md).

**Since format 8.** The hour is [called lost](../../decisions/incomplete-results.md), to its collector and in the ledger, and raises no alarm. The case had
passed whenever the survivor kept less than the minimum, since the hour then only looked short. It now demands that verdict in either event.
