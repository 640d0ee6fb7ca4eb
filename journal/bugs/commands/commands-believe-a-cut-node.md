# Commands went by the cache of a node that was cut off

**Found by** a model tester of the operator's tools.

**How it showed.** With the profile's first node cut off from the other two, `key rotate` exited 0 and made no key, a second `key rotate-collector` failed every time,
a new task was unknown, and `task list` showed a paused task as running.

**Cause.** A node describes its cluster from its cache when it cannot read control, for the sake of `status`. The client took that as final. A change then failed over to a
sound node with what the old description had said, and control took it for a repeat.

**Fix.** The client passes over such an answer by default, and waits for a current one. Only `status`, the lists and `ledger` take one. The lists first ask the other nodes, and warn.

**Cost.** While control is down, a list takes 2 to 4 s longer.

**Test.** `tests/cases/commands/commands-believe-a-cut-node`, which failed before the fix.
