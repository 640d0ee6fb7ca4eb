# A node of 0.4.0 ignored a repair of `collect_early`

**Found by** a model tester, and seen once.

**How it shows.** During an upgrade, `task repair` with a file that changes `collect_early` goes through a node of 0.4.0. It exits
with 0, and changes nothing.

**Cause.** 0.4.0 compares only a task's parameters and ages, and answers success if those are the same.
[This version](../other/import-again-changes-nothing.md) also compares `collect_early`.

**Fix.** Below format 5, the command sends a repair to an upgraded node of its profile. If there is none, and the repair changes
nothing that a node of 0.4.0 shows, it fails and says why. The command of 0.4.0 itself stays as it is.

**Cost.** With only nodes of 0.4.0, a repair that is run again also fails, since the two cannot be told apart.

**Test.** The case `old-node-ignores-a-repair`, which the upgrade tests run against 0.4.0.
