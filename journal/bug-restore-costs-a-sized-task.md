# A restore cost a `batch_size` task a day, and still costs its uncollected batches

**Found by** a model, from the limits of release 0.6.0.

**How it showed.** After a restore with a true `--lost-at`, uploads were refused for a day and five minutes.

**Cause.** A restored cluster has no report IDs. So it must refuse every timestamp that may be in a released batch, or a lying partner
could have that batch counted again without one report. It assumed that any accepted report may have been released, and while its
clocks disagree a cluster accepts reports that are a day ahead.

**Fix.** Bound what is released, rather than what is accepted. A restore then closes five minutes, up to the end of that bucket.

## Why nothing is released twice

Let `L` be the time by which the lost cluster had stopped, and `b(t)` the bucket of a time.

1. Neither role lets a selected batch go while its newest bucket is after `b(proven + 5 min)`. That is `check_dates`, which looks at the
   very sums that are released. The Helper checks before it stores its result, and the Leader before it asks for the Helper's share.
   Each protects itself, so it does not matter what the partner runs or says.
2. Proven time has surely passed, so it is at most `L`. It leaves out a step of the clocks for ten minutes, and a disputed clock.
3. So each released report is in `b(L + 5 min)` or earlier, and the restore closes all of those.
4. A report that was counted for a later bucket was in no released batch. Its sum is gone, so counting it again releases it once. If the
   partner still has it in a batch, the counts or checksums differ, and that batch is lost rather than wrong.

Step 2 fails if most of an operator's clocks are ahead for over ten minutes, as it does for every other task: `--lost-at` must hold by
the lost nodes' own clocks too. A Leader also believes the later of two clocks after ten minutes if its Helper agrees and the third voter
is down. So a Helper that lies needs those two faults as well, and then the loss.

## Where the day stays

| Case | Why |
|---|---|
| A backup of format 7 or earlier | The lost cluster may have run a release without the rule. |
| For a day after format 8 began | A batch that was released just before may hold tomorrow's reports. Control has no clock, and its watermark can lag, so the first backup at format 8 dates that. A cluster that was founded at format 8 has no such day. |
| A task that is collected early | The partner may have closed tomorrow's buckets with a result. A restored Leader would acknowledge uploads that its Helper rejects. |
| `task recover --drop-reports` | The sums survive there, and may be released later. So what was accepted counts, and not what was released. |

The first plan had only the first row. A flag in the backup would have said "format 8" a minute after a release by the old rule.

Two more ways round the argument were found by reading. A repair to coarser buckets after the backup would let the lost cluster release
what the backup calls later buckets, so it is refused. And an earlier release that restores an older backup works by the old rule,
unknown to a later backup. No backup can show that, so the guide says to delete the later ones.

## What cannot be fixed

- **The uncollected batches.** The backup is the same whether or not the lost cluster released one, and a second release could show a
  measurement.
- **The first five minutes, and the rest of that bucket.** A report that is made just after the restore has the same timestamp as one
  that may have been released. With hourly buckets the task waits for up to 65 minutes.

**Cost.** After all of a Leader's machines have been down for over five minutes, its new batches can wait for ten, as a Helper's did
already. The Leader now keeps its proven time across a restart of the process, as the Helper does.

**Tests.** `tests/cases/restore-costs-a-sized-task`, and the simulator's `reopening`. The case is expected to fail with `--at-once` and
`--uncollected`, for the two points above.
