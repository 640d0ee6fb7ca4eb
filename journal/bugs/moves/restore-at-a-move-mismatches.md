# A Leader that was restored just before a move lost its open bucket

- **Found by** a model, as the cost of [an earlier fix](restore-ahead-of-a-move-mismatches.md).
- **How it showed.** A Leader was restored under five minutes before its successor's start. The 120 reports that it then took gave
  `batchMismatch`.
- **Cause.** The Helper ignored that restore, since a reset reached every later bucket, and so the successor's too.
- **Fix.** A reset can reach an interval of buckets. `HearOutgoingRestore` resets those between the restored Leader's start and
  its end, once, and its jobs wait until then.
- **Cost.** A command and a field in format 7.
- **Test.** `tests/cases/moves/restore-at-a-move-mismatches`. `machines/succession.rs` shows that the successor's buckets are spared.
