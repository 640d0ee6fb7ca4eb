# A task that was launched again after old copies released a short total

- **Found by** a model that followed 0.6.0's guide to a restored cluster.
- **How it showed.** An hour with 150 acknowledged reports gave 100, with no mark.
- **Cause.** Only a backup's restore and `recover control` dated a loss. After old copies, a task that the copy lacked was new.
- **Fix.** `task recover` records when the copy was noticed, and tasks that are added later are treated as after any other loss.
- **Not taken.** Beginning an era. A later era excuses a timeline, so a second partner could no longer have shown the restore.
  Recording it when the partner speaks would let a lying partner put off other partners' tasks.
- **Cost.** One time in the metadata, in format 7. Such a task starts five minutes after the copy was noticed, or a day after
  if it releases early.
- **Test.** `tests/cases/recovery/relaunch-after-old-copies-is-short`.
