# `--everywhere` missed slices that were launched meanwhile

**Found by** a model tester, before release 0.9.0.

**How it showed.** A rotation ran beside the launch of another task's 1,500 slices. Both succeeded, and 500 slices kept the leaked token.

**Cause.** The other tasks were listed once, before the rotation's turn. The second look covered only the task that was named.

**Fix.** A rotation looks again at all of the collector's tasks until none has the old token, by the loop that
[all commands share](../tasks/command-misses-slices-launched-meanwhile.md). The first fix looked once, and not with `--credential`. If the
operator gave neither `--everywhere` nor `--only`, the command fails and names the task that has just got the old token.

**Test.** `command-misses-slices-launched-meanwhile`.
