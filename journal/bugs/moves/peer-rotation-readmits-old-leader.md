# A routine rotation let an earlier Leader spoil batches

- **Found by** a model that rotated the token of a moved task on 0.6.0.
- **How it showed.** One straggler at the earlier Leader made the new Leader's batch mismatch.
- **Cause.** `key rotate-peer` is also the way to move a task back, so it forgot the successor. But the old token still worked.
- **Fix.** The successor stays until the tokens that both Leaders have are gone. Whoever shows a newer token is let in at once,
  as before. The twin: a successor that ended the task also let the earlier Leader into its last buckets. Now only one that
  has never sent a report gives way by itself.
- **Not enough.** Only waiting for the overlap's end: other software with the new token would have had its reports rejected.
- **Cost.** A map in the metadata, in format 7. A successor names itself after its token until the overlap is over.
- **Test.** `tests/cases/moves/peer-rotation-readmits-old-leader`, and the tests of `helper/status.rs`.
