# Filling many selected batches at once was built, and taken out

**Taken out** again (3825b586), but for its [archive of collected batches](../bugs/replication/control-grows-with-gaps.md). An outage or a restore of the Helper could
leave as many batches short as were open, where one at a time leaves one. If no later reports come, theirs expire. The simulator had found that,
and its audit had been loosened to excuse it. What it bought was a burst: a lasting rate was still bound as the last section says. [Another
design](consecutive-batches.md) leaves no holes, and is not built. The rest of this entry describes what was.

**Problem.** A task with `batch_size = 100` counted about 200 reports a second, however idle the nodes were. [One batch filled at a
time](../decisions/selected-batches.md), and each took a job's whole round of commits. Control also kept every batch's ID for good, and looked
through all of them for each new batch. At 50 batches a second that would be four million a day.

The limit is the cost of a job. A job names one batch, so 5,000 reports a second are at least 50 jobs a second, and with half a
second for each, 25 batches must be open at once.

## Who may begin the next batch

Open batches were once rejected because one invalid report can leave 99 + 50 with no result. A stranger can send junk, so that must
not depend on luck. These were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| A window that grows as batches fill | Junk after a burst strands as many batches as the window has. |
| Begin one only while a backlog could fill all holes | The backlog may be junk too. |
| Give whole jobs new batches, and leave remainders to the filling one | A follower goes by numbers, and would wait at the unfilled one. |
| **Begin one once all places before it are held for reports that the Helper has found valid** | Chosen. |

The inquiry that sifts floods of junk already says which reports are valid, and a Helper of 0.7.0 answers it. A job is sifted if it
does not fit the free places, or if several batches are filling. So a quiet task pays nothing but one more read, and a busy one a
second verification. One entry then cuts the job into batches, which all take their places and go at once. With other software
nothing changes.

## What went wrong

- **Sifting does not judge dates.** Two of the simulator's 40 stories left 3 and 13 batches unfilled, after outages that had made
  reports too old for the Helper. A job now counts as sure only while its reports are young enough to upload, and inside the task's
  span. A job that is under way when such an outage begins can still leave a hole, which later reports fill first. The simulator's
  audit now excuses just those batches. A collector that asks for one while no job is under way gets the next full one.
- Two stories of recovery had relied on timing: that every shard had told control before the operator went on, and that the next job
  had returned the last one's places. Each now waits for that.

## Figures

Single runs of `tools/tasks/bench.py sized`, on a machine whose load was 80 to 200. No alternating runs on a quiet machine were made.

| | Offered | Counted | CPU a report |
|---|--:|---|--:|
| Before | 5,000 a second for 10 s | 6,800 in 30 s | 1,484 µs |
| After, in a debug build | 2,000 a second for 10 s | All 20,200 in 15 s | 429 µs |

With one node's syncs at 0.4 s, 40 batches filled in 10 s, where 22 had taken 46 s.

## What stands in the way

- `collect --follow` asks for one batch at a time, and got 8 in those 15 s. A task waits once its uncollected batches could hold 64 MB,
  which for this one is 1,250. So a lasting rate needs many requests at once, with `--batch` or `collect_batch`.
- Numbers never pass the seconds since 2026 began. That is about 32 million now, so 50 batches a second last a week. After that, or
  after a restore, the task gets one batch a second. Finer numbers need more than the 31 bits that a batch's buckets have for them.
- Each piece of a job reads all of that job's reports from the log, and is charged for them.
