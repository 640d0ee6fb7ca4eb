# Open: a task outlasts only 127 restores of its partner

**Found by** a model that read the guides of release 0.6.0.

**How it showed.** In the simulator, reports stay pending after the Helper's 128th restore. After its 127th they count. Only the
last restore is a real one: the Leader's control is told of the others.

**Cause.** The count of resets has seven bits of a task's revision. When those are full, the partner's new generation is never
taken in, so the Helper takes no job.

**Fix.** None has been coded, for lack of time. Stored commands carry that count, so a wider one changes their layout, and
one that wrapped would let a job of a lost cluster count. The way out is a new task.

**Test.** `a_task_outlasts_128_restores_of_its_partner`, expected to fail.
