# One held partner delayed the other tasks of `collect --all`

Found by a model tester, on release 0.6.0.

**Cause.** A Leader holds each fruitless poll for a second, and the command has 64 places, in one queue. So each poll of a
sound task waited 16 s behind 1,000 held ones.

**Fix.** At most 32 of the polls may be held. The others say `Prefer: wait=0`, and the Leader answers them at once.

**Not chosen.** Priority for tasks that advance: no task has advanced at the start, so the first rounds would be as slow.

**Cost.** In a crowd, a batch can need one more poll. A Leader of 0.6.0, or a proxy that drops the header, holds as before.

**Test.** `tests/cases/tasks/held-tasks-hold-up-the-rest`.
