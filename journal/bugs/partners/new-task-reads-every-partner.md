# Each new task read every partner

Found by a model developer. No release had it.

**How it showed.** `a_node_forgets_what_a_recovered_control_has_and_no_key_comes_twice`, which adds 100,000 tasks, ran for over
eight minutes.

**Cause.** [The fix for uneven copies](../recovery/uneven-copies-spoil-a-new-task.md) asked every partner whether it had exposed one.

**Fix.** Only the task's own partner is asked.

**Cost.** Until `task recover`, a new task of a partner that has exposed nothing can still take a forgotten key.
