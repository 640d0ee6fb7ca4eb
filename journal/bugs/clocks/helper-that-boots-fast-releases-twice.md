# A Helper that started with fast clocks released a bucket early

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** With clocks 55 s ahead from their start, its nodes released the running bucket, and again after a
  restore.
- **Cause.** Steady time believes a step of under two minutes that comes before a node starts.
- **Fix.** A Helper with backups goes by proven time. After a restore that is the backup's, so a node also counts on from
  the restore's date.
- **Not enough.** Going by steady time for ten minutes after a restore, which had the same fault.
- **Cost.** In a node's first ten minutes after a reboot, the newest batches can wait up to two minutes.
- **Test.** `tests/cases/clocks/helper-that-boots-fast-releases-twice`, also with `--restored`.
