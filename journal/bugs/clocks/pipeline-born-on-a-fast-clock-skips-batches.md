# A pipeline whose first runs had a fast clock silently skips a later task's first batches (partly open)

Found by a model tester, before 0.7.0. Its report:

**Build:** e426fefa. **Kind:** missing results. db40a23e undoes part of 91a807ac: ec11c23b passes, and 26f0b409 fails alike.

**Promise:** FL5, and the CHANGELOG's fix "Without a new task's first batches, after `collect --all` had run on a clock that was ahead".

**How it showed:** the first two `collect --all --once` runs are a day ahead (with `--far`, only the first, by three days). The clock is put right, a run follows, and a task is added. The next run exits with 0, with 10 of 40 reports in its files and no line about skipped buckets.

**Cause:** src/clients/collect/all/store.rs:92. `earliest` is itself a fast time, so no right scan is noted until true time passes it. `scanned_by` finds no scan before now, and falls back on `now`.
By reading, with right scans before two fast ones, `scanned_by` instead sticks at an old scan for that long, so new tasks crawl from there.
A fix to try: always note a scan that is earlier than every known one, and bound the step back in `first_bucket` instead.

**How often:** 2 of 2, one for each variant. **Ruled out:** `--control` (one run, a day ahead) gives 40 of 40.

**Fixed after 0.7.0,** by deleting the history of scans. Three fixes had each sharpened a guess at when a task's file had come.
The file now says when the task was added, by the cluster's clocks, which control had stored since format 7.

| Other starts | Why not |
|---|---|
| The clock of whoever writes the file | `task apply` into a fresh folder would date an old task today. |
| The earliest time that a report may have | A follower joins empty buckets one request at a time: 168 for a week of hours, and 120,960 with buckets of 5 s. |
| For a file of 0.7.0, the last scan as before | It keeps the guess. Such a file is refused until it has `--from`, which loses nothing. |

`--last` also reads this machine's clock. It is obeyed as typed on the very first run, where it keeps old hours open. For a
later task it can only move the start back.

**Cost.** Adding an old task closes all its hours, unless `--from` is given.

**Test.** The tester's case, which gave 10 of 40 reports on 0.7.0, and now gives 40.

**The same fault on the operator's clock.** A model tester founded a cluster three hours ahead, put the clock right and added a task.
`added_at` is control's watermark, which never goes back, so the pipeline started in the future: 0 of 10 reports, and exit status 0.
The writer of the file and the pipeline now each take their own clock if it is earlier. A wrong clock can then only cause a delay.

A file that was written again some buckets later still started too late, since control stored no other time for a task.

| Option | Verdict |
|---|---|
| Leave out a time that is still to come | Once it has come, it is given again, and is as wrong. |
| Start at the ledger's first bucket | Exact, but `task apply` into a fresh folder would read every task's whole ledger, and need every lane. |
| Lower the time in the task's record | Losses are compared with it, and they are dated by the watermark. |
| Stamp the command that adds the task | There are three, and it misses a task that was added while the clocks were still ahead. |
| Control's leader notes the cluster's time for each task that seems to be added later | Chosen, from format 8. It looks each second, and writes nothing unless the watermark is ahead. |

Clocks that fall behind for a while therefore date tasks too early, which only costs a new pipeline time.

**One delay stays.** After a stop of 30 days the watermark is that far behind, so the follower goes through the empty buckets, at about 9 a
second in a debug build (`pipeline-trusts-a-wrong-added-at --stopped`). For its first ten minutes a cluster cannot tell such a stop from
clocks that have jumped 30 days ahead, where the later time would lose batches. Nor can the follower join many buckets at once: a request
that reaches its minimum is closed, so it would merge hours that each had a total of their own.

**That delay was then removed,** when a new slice with buckets of a minute met it too: a week of empty ones, about 18 minutes. The Leader can
see how far a short interval would stay short, so it says so, for ends 2, 4, and up to 4,096 buckets later. The follower jumps there, within its
lag, and takes the last step singly. So it gets the batches that it got before. Doubling blindly would merge them, and starting at the ledger's
first bucket would pass buckets that can still take reports. The answer tells a collector nothing that asking for those intervals would not.

**An empty folder.** "The very first run" was judged by there being no position. So a pipeline that was deployed before its first task
took `--last` from the moment at which that file came: 3 of 7 reports. It is now the first scan that ends.

**A first run that was killed** before each task had a position left the rest to start where they were added, which closed older hours than
`--last` had asked for. That scan's starts are now stored together, in the file of positions, until each task has its own.
