# `task move` passed `--max-tasks`

**Found by.** A model that tested the first fixes after 0.6.0.

**How it showed.** A move gave a partner with `--max-tasks 1` a second running task.

**Cause.** A move checked the terms, but not the room.

**Fix.** The Helper refuses a move for which the partner has no room. An ended task needs room only among the held ones.

**Cost.** None. A launch at the same moment can still take the last place too.

**Test.** `tests/cases/moves/move-passes-max-tasks`.
