# Reading only parts of entries

**Problem.** On [15 nodes](../measurements/where-the-time-goes.md) that were saturated with sliced pings, the threads that read the log back took 26% of a
node's CPU. A drain's first 20 s read up to eight times its reports' bytes.

**The figures here are the simulator's counts of bytes.** Real nodes have since run these changes with exact totals, also while
Leader nodes were killed and bits of one's log were flipped. [Their figures](sweeps-under-overload.md) do not tell the changes apart.

## Sweeps

A span is six times what one reading may hold, and every entry has a few reports for each reading. So each was read whole six times.

| Option | Why, or why not |
|---|---|
| A span of one reading | Not built. Jobs of quiet slices would be a sixth as full, and a job [costs as much as several pings](../measurements/cost-of-a-ping.md). |
| Pack jobs in the order of the log | Not built. Of 800 uneven slices only about 25 have more than one job in a span. The others' jobs each reach across all of it. |
| Keep the span in memory | Not built. It is 384 MB, or twice the memory for jobs. |
| A checksum for each section, in the entry | Not built. It would read each byte once, but is stored state, and earlier entries would still need the other way. |
| The first reading notes each later section's place and checksum | Chosen. The log has just checked the whole entry, so the note vouches for the bytes as well as the log does. |

With 24 tasks of 18 KB reports in shared entries, the span was read **1.78 times, against 4.75.** The limit of this design is just under twice.
The second time reads up to 128 sections in one job of the disk's threads, where each entry took a job of its own.

Reports under 4 KB get no notes, and are read as often as before. That bound is an estimate: a section read alone takes two system calls,
and its note about 130 bytes. A section that fails its checksum has its task attended, and the whole entry is then read and checked.
Without the checksum, one flipped bit had the Helper reject a valid report.

## Runs

A run reaches across up to 16 entries of other queues at a time. Each was read whole, to find that it had nothing for the run. That costs nothing
while all tasks are [in one block](draining-by-blocks.md), since somebody needs the entry soon. But after an outage they are not, and a bulk upload's
entry has one task's reports alone. Now the commands of a run's inner entries are read first, in one job, and only the bodies that it needs.

A light task, between the entries of a paused one that were 20 times as large, read **its own bytes once, against 19 times as many.**

The first guess for the drain was that two hours share each entry. But a task's queues of one urgency are listed in the order of the log, and share the cache.
That the large drain suffered from entries in between is an inference from its load: live single reports among bulk uploads of several tasks.
Tasks that do share entries, and are in different blocks, still read them once each.

## What binds one lane

The drain's last lane made 190,000 reports a second on idle machines. In the simulator computing takes no time, so only waits are left:

| Memory for jobs, MB | Reports of 1,544 B a second | A job's life, s |
|--:|--:|--:|
| 2 | 1,830 | 0.56 |
| 4 | 3,872 | 0.53 |
| 8 | 6,938 | 0.59 |

The rate follows the memory, of which one task may hold three quarters. At the default of 192 MB, that life gives 210,000 reports of 1.3 KB a second.
So **a lane is probably bound by its memory for jobs, divided by a job's life.** The simulator's links and commits have delays of their own, so the close
match with the cluster may be luck. One run with twice the `jobs_memory_mb` would tell.

The wrong guess was that the 50 ms for which jobs' steps gather make up most of that life. With 25 ms a lane was only 16% faster, and with 10 ms 27%.
The other 0.4 s were not divided between the rounds of claims and those delays. So nothing was changed.

## A crash in the wait for a checkpoint

The wait passed `Duration::MAX` for "never quiet", and the log doubled it. That panics, so any replica that had to wait after its log had filled a segment aborted its
node. The wait's own test filled none. A model tester's storm found it, and late long reports then aborted two of a Helper's three nodes with no fault there.
The product now saturates. The case is `wait-for-a-checkpoint-aborts-nodes`.
