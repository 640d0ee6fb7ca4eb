# A node of 0.4.0 ignores a repair of `collect_early` (open)

**Found by** a model tester, and seen once.

**How it shows.** During an upgrade, `task repair` with a file that changes `collect_early` goes through a node of 0.4.0. It exits
with 0, and changes nothing.

**Cause,** from reading the code. 0.4.0 compares only a task's parameters and ages, and answers success if those are the same.
[This version](bug-import-again-changes-nothing.md) also compares `collect_early`.

**No fix was tried.** Run the repair again once every node is upgraded.

**Test.** None yet.
