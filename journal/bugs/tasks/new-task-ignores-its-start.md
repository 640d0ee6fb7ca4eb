# `task import --never-ran-elsewhere` ignored the file's `starts_at`

**Found by** a model, reading the code.

**How it showed.** The command succeeded, and the task had no start. So it took reports from before the time that the
operators had agreed on, which a Helper of other software with that start would reject.

**Cause.** The option chose a start at the epoch before the file's was looked at.

**Fix.** With the option, the task starts at the file's `starts_at` if it has one. That may be a past time, since the
operator's word allows any.

**Cost.** Importing a task that has no start again, with that option and a `starts_at`, is now refused, since it would put
the start off. `task start` does that.

**Test.** `a_new_task_starts_when_its_file_says`.
