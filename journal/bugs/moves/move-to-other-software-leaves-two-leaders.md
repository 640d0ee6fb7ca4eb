# A move on to other software does not shut the earlier Leader out

- **Found by** a model that read the code, while 0.7.0 was in the making.
- **How it shows.** During the old token's overlap, a straggler at the earlier Leader spoils the new one's batch.
- **Cause.** Other software makes no status exchange, so it never says that it has taken the task over.
- **Why it stayed open in 0.7.0.** The only sign is a job with the new token and without splitsum's headers. After a routine rotation,
  a splitsum Leader behind a proxy that strips those looks the same. The guide has the operator stop the earlier Leader.
- **Coded, and reverted.** On such a job, during an overlap, the Helper made other software the successor from the next edge.
  The case then passed. But after a routine rotation behind a stripping proxy, a splitsum Leader refused its next upload as too
  late. Without the change it counted all 102 reports.
- **Not built.** Letting a status exchange with the new token undo that. The outgoing Leader is given that token for its last
  batches, and would take the task back. A safe fix needs the Helper's operator to say that the task moves.
- **Fix.** [The hand-over](../../decisions/hand-over.md). The Helper's operator now says that the task moves, and a job counts only in its token's buckets.
- **Test.** `tests/cases/moves/move-to-other-software-leaves-two-leaders`, which now moves the task that way.
