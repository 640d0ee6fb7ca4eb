# Cold sums

**Problem.** Every open bucket kept its whole sum in memory, in each lane and each shard. Anybody can upload to any open bucket, so a
task was refused beyond 32 MB of them. A week of 800 daily slices of the reference ping is 42 MB, and a week of hours of a histogram of
100,000 is 270 MB. A Helper's node holds that once for each of 16 shards.

## Options

They were judged by their design. Only the last was built.

| Option | Why, or why not |
|---|---|
| A command reads the cold sum back, and adds to it | A lane's commands run on the async thread, and uploads would wait for the disk. |
| Each cooling leaves a row, and a query adds them all | Late reports would fill the disk without a bound. |
| The same, and merges of volumes add up the rows that meet | Large volumes are never merged, so rows of one bucket need not meet. It would take a second policy for merging. |
| A driver reads the rows, and commits their total | Every sum would cross the log again. |
| Each row names the one before, and the checkpoint that writes it to a file adds them up | Chosen. No command reads a file, older rows are plainly dead, and the archive's own rewriting frees them. |

**Which sums cool.** A queue by last use would cost every job a step. All long sums cool together, as a memtable is flushed, once
16 MB have been begun. A busy bucket thus costs one more row in each 16 MB. Sums of up to 1 KB stay, since cooling would save little and
send the collections of 100,000 small tasks to the disk.

**Replicas** write files at different times. A digest therefore hashes each sum's total under its last row's key.

**Superseded rows** count a quarter as much as deleted ones. With the archive's rule of an eighth, even late traffic would have each
volume rewritten eight times as often as it is superseded. With half it is twice, and the disk holds up to twice the sums.

**The limit** is now 1 GB of long sums for a task in each group. Each bucket's counts still take about 256 bytes of memory. At first 125,000
buckets remained the most, which gave 800 hourly slices 155 hours, and not quite a week. The most is now 160,000, or 41 MB in a group. Cooling the counts
too would have been new stored state. By arithmetic a week of those slices takes 660 MB on a Helper's node with 16 shards and three lanes, once every bucket
has a report in every shard. That was not run.

## When checkpoints lag

Sums that have cooled stay in memory until the next checkpoint, which the group asks for at once. At first nothing slowed jobs meanwhile.

| Option | Why, or why not |
|---|---|
| The group's leader refuses jobs | It knows nothing of its followers' memory, and a Leader's jobs are what empties a full disk. |
| Add up a bucket's rows in memory | That bounds them only by the limit on open sums, which is 1 GB for each task. |
| After three coolings, a replica writes a checkpoint before it applies more | Chosen. It holds on every replica, and a slow follower delays nobody. A slow leader delays its group's uploads too. |

So a replica holds at most about 48 MB of cooled sums, and as much again in a checkpoint that is being written.

A disk that has no room for the checkpoint does not hold entries up, since they may be what frees it. One that has room for the checkpoint, but
not for a volume, keeps the sums in memory. Each sum also takes space in the log or in the checkpoint, and a volume is put off only while less than
twice the sums is free. So they can about triple before the disk is full. That is by reasoning: the tests cover only a checkpoint that lags.

## What remains

A collected bucket's sum stays in its encrypted volume until an eighth of that is dead.

## Figures

Single runs of `splitsum bench --late 1` on a very busy machine, with reports spread over six days. Every total was exact.

| Load | Largest node | CPU a report |
|---|--:|--:|
| 800 even daily slices of the ping, 916 a second for 70 s, with 3 shards | 562 MB | 602 µs |
| A histogram of 100,000 in hourly buckets, 12 a second for a minute, with 16 shards | 1,179 MB | 104 ms |

With 16 shards the ping was not run. By arithmetic, 13 more add at most 32 MB each.
