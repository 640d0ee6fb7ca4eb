# One shared log for a node's light logs

## The problem

A node has about twenty logs, and 0.3.0 synced each by itself. A sync costs about 65 µs of CPU whether it holds 8 KB or 256 KB. On
ext4 with a journal it costs a capped disk three operations if it overwrites, and nine if it makes its file longer. At 3,000 reports/s the
syncing threads took a fifth of the nodes' CPU, and on disks of 250 operations a second the upload p99 was 400 ms. The floor, one log that is
overwritten as often as that disk allows, is 17 ms.

Every figure here is from shared AMD Zen 5 virtual machines on busy hosts, with a yardstick of 200 to 370 µs, and every total was exact.

## The options

| Option | Verdict |
|---|---|
| One log for everything | Not built. A lane's log is its queue, so one slow task or an absent Helper would pin every group's records, and a backlog would have to be copied out. Reading a job back would also need an index of every entry in a mixed log. |
| A ring of two fixed 64 MB halves, with frames and cut records of its own | A prototype did this, and reached 51 ms. It is a second log engine. It took any bad frame for the end, kept finished reports until they were overwritten, and gave every node 128 MB. |
| **The same segments as every other log, whose records wrap entries** | Chosen. Telling a torn tail from damage, ignoring old records in a reused file, zeros ahead, and deleting spares are then each written once. An idle node has an empty file. |

Two observations kept it small.

**Any loss from the shared log is an old copy,** which recovery already handles. So nothing needs to prove that the shared log is complete. It must
only never give a replica a log that it did not once have.

**A tag does that better than cut records.** A cut record can be lost to damage, and the entries before it then come back on top of newer ones.
So can a batch whose sync failed but which reached the disk, and records that were unreadable at one start and readable at the next. A first
design chained each record to the entry before it, which is safe, but takes an argument about Raft to see it. A random tag in the
replica's `meta` file, redrawn at each open and each cut, voids all three at once. It costs one small file for each replica at a start.

## What each part gains

Separate 4-core machines, both operators' disks at 250 operations a second, 3,000 reports/s of two tasks on kept connections. One run of 40 or 45 s each.

| | p50 ms | p99 ms | Operations a second: Leader; Helper |
|---|--:|--:|--:|
| Each log by itself | 115 | 401 | 247; 183 |
| Shared log, for batches of up to 64 KB | 75 | 186 | 245; 73 |
| That with the governor | 78 | 189 | 225; 51 |
| Shared log for logs of under 6 MB/s, 4 MB of zeros ahead, and the new pace; no governor | 48 | 135 | 249; 65 |
| **That with the governor** | **28** | **62** | 234; 56 |
| The same, with the gap falling 3% a second in place of 10% | 39 | 90 | 160; 48 |

The third row was a wrong guess. Choosing by the size of a batch looked simpler than choosing by rate, but it feeds on itself: the governor widens the gap, a
lane's batches pass 64 KB, they go to the lane's own file at nine operations each, and the gap widens to its limit. Rate is now used, but only while
there is a gap. On a good disk it would write a standby's batches twice, for 11.0 KB a report against 9.3 and no fewer syncs.

The last row is worse because founding a cluster spends the ration and sends the gap to 100 ms, from which it then takes a minute to fall.

The finished build and 0.3.0 then ran in turns, after 25 s of warming up. The p99 was 54 and 46 ms, against 287. **The Leader's CPU was higher,** at 217 and 255 µs a
report against 151. The rise came between the table's third row and its fourth, so with the new pace, and it is there without the governor. A likely cause, which was not
checked, is that 0.3.0 reads its sockets and cuts entries far less often on a disk that stalls.

At 60,000 reports/s over HTTP/2, on 500 operations a second, lanes write to their own segments. One run of 30 s each:

| | p50 ms | p99 ms |
|---|--:|--:|
| Each log by itself, with no governor | 173 | 477 |
| **As built**, twice | 75, 71 | 171, 158 |
| The same, with the Helper paused for 22 s | 84 | 161 |
| Checkpoints a third as often | 65 | 175 |
| That, and segments of 64 MB | 62 | 156 |

The aim was 110 ms, and **it is missed**. Chores were the guess at why, and the last two rows show that the guess was wrong, so neither was kept. By estimate, the bytes take a
fifth of the ration. Three lanes that each sync by themselves take most of the rest, at a gap of 40 to 60 ms, and a commit waits for the gap on two nodes. One log for all
three would need a third of the syncs, but would write the peak twice. Giving all of a triple's uploads to one lane while its disks are rationed would not, and is the next thing to try.
Spacing the chores' syncs was not measured by itself.

On one machine, five clusters at once on the same 8 cores, at 3,000 reports/s with the new pace:

| | Syncs a report | Wake-ups | µs a report |
|---|--:|--:|--:|
| Each log by itself | 0.145 | 1.15 | 214.5 |
| Shared, with no lingering | 0.096 | 0.92 | 208.2 |
| **Appends without uploads linger 2 ms** | 0.088 | 0.91 | 207.2 |
| They linger 10 ms | 0.084 | 0.89 | 207.2 |
| They linger 2 ms, and uploads 0.5 ms | 0.090 | 0.99 | 211.2 |

So the CPU gain is 3%, nearly all of it on the Helper, which falls from 39.5 to 33.5 µs. Much more was expected. But most syncs are the uploads' own, and the
pace had already merged those by giving a light triple one lane. That is also why it is no use making uploads wait for each other. At 60,000/s in
bulk, syncs fell from 0.0172 a report to 0.0103, and bytes written from 4,679 to 4,559.

The price is bytes at light load. Small appends are written twice, and a new shared log is zeroed first: 9.3 KB a report against 7.1 in a cluster's first 20 s.

## The governor

A rationed disk gives no warning: it is quick until the ration is spent, and then stalls everything for up to 100 ms. The gap between a log's writes
rises with the time stalled and falls by a tenth a second, so it settles where the disk stalls a thirtieth of the time. The rule is the prototype's.
There it set the pace of entries and was passed between nodes. Here each writer only spaces its own syncs, and the pace sees that as queueing.

A gap that falls slowly at first and then quickly, as in TCP CUBIC, would stall less. It was rejected on paper: stalls that spacing cannot cure, such as a noisy
neighbour's every few seconds, would ratchet it up to its limit.

## The crash tests

Writes go through a trait, and the tests' disk records them. It then builds what a power cut at any moment might leave, with each unsynced sector and
rename kept, lost or spoilt by itself, and a node is started on that. Reads needed no trait, since the recorder also writes real files.

**The first run found a flaw that 0.3.0 has too.** Cutting a log deleted the later segments one by one. A crash between two deletions uncovered
entries that an earlier cut had dropped from the segment before. It is a log that the replica once had, and no way was found to lose a commit by it. A cut now
empties the newest segment and renames it backwards, so a crash leaves only a prefix.

Thirteen faults were then planted one at a time. Eleven were caught at once: four missing syncs, a reply whatever the sync said, a tag that never changes,
damage taken for the end in the newest and in an older segment, releasing what is unsettled, and ignoring either size of sector. Taking old records of a
reused file for entries was missed, because random work seldom reused a file. A steady workload now catches it. The last, purging without settling first,
turned out not to be a fault, and that step was deleted.

## Finer points, as of format 6

A node has about twenty logs, and a sync costs the same whatever it holds. So an append of up to 64 KB goes to the node's
*shared log*, where one write and one sync serve every group that has something waiting. An append waits 2 ms for company,
unless it holds uploads. Larger appends go straight to their group's own segments, so the bytes of a peak are written once.

An entry in the shared log is durable, and is acknowledged. It also stays in memory until its replica *settles*, which
copies it to the group's own segments in one large write. A replica settles when it has 1 to 2 MB waiting, when it takes a
large append or a checkpoint, and after 45 s at the latest. The shared log is read only at a start, and its segments are
deleted or written over once all that they hold is settled.

| If | Then |
|---|---|
| Its last write is bad | A crash tore it, and it is cut off. |
| Any other write is bad | Each replica keeps the entries that can be read up to its first gap. Every replica on the node then [recovers](../../docs/internals/replication.md#recovery) as an old copy. |
| It holds entries that a replica has since cut off | They do not count. Each record has a tag, which its replica changes whenever it opens or cuts its log. |
| A read fails at a start | It is tried again for 3 s. Only then does it count as a bad write. |
| A replica is too damaged to open, and so cannot settle | Its records may be the last copy, so they stay until it is rebuilt. They are copied to the end every 30 s, and keep no others on disk. |
| It has reached 96 MB | It takes no more, and each log syncs by itself. |
| The disk is within 96 MB of its reserve | All replicas settle, and the shared log is emptied and not used. |
| The node is idle | It is an empty file. |

### Disks with few operations

A cloud disk is quick until its ration of operations is spent, and then stalls everything. A node that sees such stalls
leaves a *gap* between the writes to each log, of up to 100 ms, so that more appends share each sync. The gap grows with
each stall and shrinks by a tenth a second. Appends that hold no uploads wait twice as long. The shared log then takes
larger appends too, from any log that grows by under 6 MB a second. Checkpoints and deletions
space their syncs further apart still, since each of those costs as much as three of a log's.
