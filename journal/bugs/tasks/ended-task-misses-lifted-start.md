# An ended task never heard that the Helper's start was lifted

**Found by** a model tester, working on tasks.

**How it showed.** Held reports stayed held after `task end` at the Leader, though the Helper had lifted its start.

**Cause.** Only tasks that could take uploads were watched.

**Fix.** A task is also watched while it may hold reports.

**Cost.** None.

**Test.** `a_task_that_has_ended_hears_that_the_helpers_start_is_lifted`, in `crates/lab/tests/sim/starts.rs`.
