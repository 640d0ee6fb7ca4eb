# One follower for every task

**The problem.** In a model's trial, 180 tasks took 180 followers, each with its own files.

| Where results go | Verdict |
|---|---|
| Each task's own record | 10,000 files, and several syncs for each batch |
| One file that grows | A reader can meet half a line, and a loader must remember its offset. |
| A database, or Parquet | A large dependency, for what DuckDB reads as it is |
| Numbered files that appear whole | Chosen. One atomic write moves every position, with the length of the rows that wait. |

The first design moved the time of the last scan on before new tasks had their positions. A kill just then would have started them later, with no row for the hours between.

**Aligned days.** Short hours before midnight cannot join the batch before them, which is closed. Waiting until they can take no more reports would hold the task up for a
week. So they are skipped, with a row, and only on request.

**10,000 tasks** under both drafts, each with a few reports in one hour, and a tenth of them short. The build was a development one, and the machine had a load of 50 to 70.
Each figure is one run, and DuckDB found each of the 9,000 batches once, with the right count and p95.

| Polling | Seconds | CPU seconds | Peak memory |
|---|---|---|---|
| 64 polls at once, first come first served (chosen) | 212 | 31 | 91 MB |
| A task keeps its turn until it has its batch | 344 | 46 | 86 MB |

The first gave no row for about a minute, since every task makes its request before any polls again. We guessed that the second would finish sooner, and that was wrong: it
has only 64 batches under way. The two runs overlapped for about a minute. Asking for the same batches again, through 25 kills, also gave each once.

A short batch is polled ten to twenty times in a bucket's length, so that quiet tasks do not crowd out the others.

It adds about 650 lines of product code, and deletes none.
