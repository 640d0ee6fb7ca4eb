# Which reports drain first

**Problem.** A lane's log is deleted only from its start, and buckets drained in order of urgency. When a later hour's reports lay
all through the older hour's, the first of them kept the whole log until the older hour was done. In a drain of 106 million,
nothing was freed until 85% had gone, and 143,417 uploads got 503 ([the run](../measurements/separate-machines.md)).

**Options.** The first three were compared by arithmetic, not built.

| Option | Frees disk | Costs |
|---|---|---|
| Drain in log order | at the pace of the drain | An hour that is asked for waits for everything before it, and a cheap task for a costly one. |
| Move the later hour's reports to the end | at that pace, less what is moved | Three more copies are written just when the disks are fullest. With two equal hours, that is half the backlog. |
| Punch holes in segments | only where an entry is wholly finished | Entries mix queues, and a follower that is behind needs whole entries. |
| **Give a third of the work to what lies furthest back** | at a third of that pace, or more | An urgent hour that lies elsewhere takes up to 1.5 times as long. |

A third is about what a drain needs to outrun uploads: 100 million in 15 minutes, with 60,000/s arriving, is 171,000/s. Where
the urgent hour is itself furthest back, both rules pick the same job and nothing is lost.

**Measured.** Three local nodes drained 797,000 reports, one in eleven of them for a later hour, with `jobs_memory_mb = 8` to
slow them. A log shrinks only to a checkpoint, and each lane here had three.

| Drained | Logs before | Logs now |
|--:|--:|--:|
| 0 | 3.1 GB | 3.1 GB |
| about 40% | 3.1 GB | 2.1 GB |
| about 70% | 3.2 GB | 2.1 GB |
| 90% | 2.5 GB | 1.0 GB |

**A wrong guess.** The first test demanded that the older hour always end first. It cannot: a small later hour that lies wholly
among the older one's reports has to go before their disk can, and may end one job earlier.

**Still open: a backlog of many tasks.** Each queue reads whole entries, and tasks that take turns are at different places in the
log. The driver remembers which queues the latest entries hold, which spares reads only while it keeps up.

| Backlog of half a million | Read, for each byte of reports | The Leader's CPU a report |
|---|--:|--:|
| Two tasks | under 2 | 8 µs |
| 500 tasks of uneven load | 26 | 25 µs |

Both were in the page cache. A larger one of many tasks would be bound by the disk, and a rare task costs a run of the lane's
state for nearly every report. The cure is either to read single sections, each with its own checksum, or to move all tasks
through the log together.

## Jobs that the Helper refuses

A report that is refused alone is rejected only once the Helper accepts another job. Two things kept that job from being made:
256 waiting jobs stopped all new ones, and even a few took every turn of a task that their failures had slowed to one job in 3 s.
Now refused jobs come last, and a blocked task still makes one new job after 10 s, 20 s and so on up to 10 minutes. Simply not
counting them toward the 256 would let a Helper that calls everything invalid turn a whole backlog into jobs of one report.

An operator could split any job that had been refused once. But the Helper may have counted an earlier send whose reply was lost.
Remembering that in the driver fails at the first failover, so each resend is now an entry, and the lane counts the sends that are
not known to be refused. Allowing splits only after a 413 was the other option. It is wrong when the Helper lowers its limit
between two sends.
