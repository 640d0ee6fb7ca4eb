# `--everywhere` missed slices that were launched meanwhile

**Found by** a model tester, before release 0.9.0.

**How it showed.** A rotation ran beside the launch of another task's 1,500 slices. Both succeeded, and 500 slices kept the leaked token.

**Cause.** The other tasks were listed once, before the rotation's turn. The second look covered only the task that was named.

**Fix.** With `--everywhere` it looks again at all of the collector's tasks, once the agreement gives new ones the new token.
**Still open** with `--credential`.

**Test.** None yet. The tester's script needs a launch of several calls, which is too heavy for a case.
