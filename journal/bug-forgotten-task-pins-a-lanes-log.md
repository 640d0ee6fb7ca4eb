# Open: a forgotten task's waiting reports keep their lane's log for good

Found by a model tester, who tried to break [a fix](bug-uneven-copies-spoil-a-new-task.md).

**How it showed.** Control's copies were older than a lane's, which held 30 waiting reports of newer tasks. Later totals were right. But
`work_stalled` lasted, and the lane freed no log. The tester saw the same once after `recover`.

**Cause.** No task gets a forgotten key any more, and `background/follow.rs` closes only the keys that control knows. Before that fix, a new task
took the key, with whatever lay under it.

**Fix.** None was built. A lane could be told that a key which control has skipped is deleted. But control's newest disks may still come back, and
a group that holds a task as deleted makes control delete it. So that would turn a lasting alarm, which loses nothing, into a loss of
acknowledged reports that could still have counted. Nor can the lane wait for them to expire, since only control knew the task's ages. By reading, `relocate.rs`
copies them to the end of the log like any others, once they pin 256 runs or the disk is short. The case writes too little to show that. The earlier fix stays, since without it acknowledged reports were lost.

**Test.** `tests/cases/recovery/forgotten-task-pins-a-lanes-log`, expected to fail.
