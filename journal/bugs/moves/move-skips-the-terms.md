# `task move` skipped the agreement's terms

**Found by.** A model that tested release 0.6.0.

**How it showed.** A task with another collector and no noise was moved under an agreement that demanded both.

**Cause.** A move compared only URLs and names.

**Fix.** A move makes the same check of collectors and limits as a launch.

**Cost.** The terms must allow a task before it is moved.

**Test.** `tests/cases/moves/move-skips-the-agreements-terms`.
