# An old copy laid over new files was taken for a failing disk

**Found by** a model tester, working on copies of disks.

**How it showed.** An old copy of a `data_dir` was put back with `cp -a`, without emptying the folder first. One replica then
stopped and opened again for ever, the node stayed out of service, and nothing rebuilt it.

**Cause.** The files made a log that never was, as in [the lost segment](../other/lost-segment-revives-cut-entries.md). Raft refused it,
and any error of Raft's counted as the disk's failure, which is met by trying again.

**Fix.** The table of terms finds such a log damaged. Besides, an error with which Raft refuses to start is now damage. A read that
really fails has reported itself before Raft hears of it, and the first report stands.

**Cost.** None.

**Test.** `log::tests::mixtures` lays every earlier copy over the newest files, and demands that each error be damage.
