# Time before the first batch or after the last was not missed

**Found by** a model that read the manual of 0.8.0. `--last 7d` of a collector that had stopped gave a figure with no mark. A version whose file was
not given was left out likewise.

**Cause.** Only holes between two lines were looked for.

**Fix.** [The table of what is due](../../decisions/what-is-due.md).

**Test.** `time_that_is_asked_about_before_the_first_batch_or_after_the_last_is_missed_if_the_task_existed`, and
`a_version_is_due_from_its_launch_to_its_end_even_if_it_has_no_batch_or_no_file`.
