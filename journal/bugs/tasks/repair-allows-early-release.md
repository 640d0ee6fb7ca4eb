# A repair let a bucket be released twice

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** A repaired Helper released a running bucket, and again after a restore. The difference was one
  measurement.
- **Cause.** A backup settled a range of task keys, and a repair can give a task a new key. A Leader's repair could also
  add `collect_early` behind its backup's back.
- **Fix.** At format 7 the new key stays settled. A repair is refused if it lets a report out sooner than a backup's
  settings allow: `collect_early` at a Leader, a `batch_size`, or buckets that are not whole multiples of the old. The
  last two were found by reading.
- **Cost.** Such a repair needs `backup stop --all-are-deleted` first.
- **Test.** `tests/cases/tasks/repair-allows-early-release`, also with `--leader`.
