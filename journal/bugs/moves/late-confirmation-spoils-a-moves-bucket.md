# A move that was confirmed after its start cost both Leaders a bucket

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** A wrong `helper_ca` kept the new Leader unconfirmed past its start, and the earlier one counted 200 reports.
  The new one then counted 100 in the same bucket. Both got `batchMismatch`.
- **Cause.** The Helper took the new Leader's start as it was named.
- **Fix.** Before it takes a new Leader, it reads its shards' counts. If a bucket since that start has any, it gives the Leader the
  edge after the last such one, as it gives a start to one that comes back.
- **Not taken.** Always giving the next edge. After an earlier Leader's outage, that would refuse a bucket for nothing.
- **Cost.** A command in format 7. That confirmation needs every shard. The new Leader refuses uploads until its new start.
- **Wrong guess.** That a bucket's first job would seldom count between that read and the commit. [An outage lines the two up](move-during-an-outage-spoils-a-bucket.md).
- **Test.** `tests/cases/moves/late-confirmation-spoils-a-moves-bucket`.
