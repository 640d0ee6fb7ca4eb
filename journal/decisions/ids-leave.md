# Report IDs leave with their batch

## The problem
Every ID stayed for eight days. At 3,000 reports a second with three hours a day at 60,000, that is 7 billion IDs: 18 GB of
memory on each of three nodes. But a replay must carry the original timestamp, and a collected bucket refuses it. So from the
moment that a batch has its result, its IDs protect nothing.

## How the index knows whose an ID is
A record was a key, an owner and an expiry, in about 26 bytes. These were weighed on paper:

| Option | Cost for IDs that nobody collects | Why not |
|---|---|---|
| One index for each bucket | A filter probe for each open bucket, since IDs are unique across them | 192 probes for a week of hours |
| The task and bucket in each record | 1 to 3 bytes more | A new file layout, and a migration |
| A table of buckets in each file | About 20 bytes of memory for each bucket in each file | Worse than today for many sparse tasks |
| A *cohort's* number in place of the expiry | None, and one table in the shard | Chosen |

Cohort numbers are expiries that no watermark reaches, and the index can now forget an expiry out of turn. So files, pages and
manifests are as they were, old records simply wait for their expiry, and there is no migration. The shard's own checkpoint
says what is forgotten, and tells the index again at each start.

A task has at most 512 cohorts in a shard, and late reports stop making them at 160. Past that, an ID gets its plain expiry as
before. Without the limit, 500 uncollected tasks with five-minute buckets would have put a million rows in every checkpoint.

A file is deleted unread once all its cohorts are gone. It is rewritten once an eighth of a sample of its records are. So a
forgotten ID can stay on disk for longer, but only as a small part of a file that is still needed.

A checkpoint holds its files until the next one, and an idle shard waits up to twenty intervals for that. So the index asks for
a checkpoint once such files have waited 90 s. In a run of 400,000 reports that were collected as the load ended, each of six
nodes went from between 5 and 9 MB of ID files to at most 1.2 MB within two minutes, with 20,000 IDs of another hour left. In one of
100,000 that were collected after 4.5 idle minutes, all six were empty within 2.5 minutes.

## A wrong first design
A cohort was first one bucket. That would have let a dishonest Leader count a report twice. The Helper's chain of keys for a
report that it called too early is named by the report's expiry, which is a whole minute. With shorter buckets, two reports
with one ID and different buckets can share a chain. Collecting the first would free the chain's first key, and a replay of the
second would win it. So a cohort is a task's IDs with one expiry, and leaves when every bucket that has claimed in it is
collected, even one that only lost. For buckets of a minute or more, that is the same thing.

A node that has not yet heard of the raise sends claims with no bucket. Such a claim pins the cohorts of its expiry. If it comes
after they have gone, it can win an ID in a collected bucket, whose result no longer changes.

## The check
With the shard changed to forget at the seal, 40 of the simulator's first 200 seeds fail, and so does a directed scenario.
