# An import during a step forward of the clocks expired the buckets to come

**Found by** a model tester of the operator's commands, and by a model from an earlier tester's lead.

**How it showed.** The Leader's clocks were a day ahead for 4 s, and `task import --expire-earlier` ran just then. Every upload was refused for the next day, and no command
could undo it.

**Cause.** A start is the next bucket's edge, by a time that allowed for a step back but believed a step forward at once.

**Fix.** While a step forward is in doubt and changes that edge, a node refuses an import with
`--expire-earlier`, and `task start --expire-earlier` to a time that only the step has brought near. Going by the earlier time instead would open buckets that another server
may have released, if the step is right.

**Cost.** A cluster that has been down for over two minutes, across a bucket's edge, looks the same. It refuses those commands for ten minutes, and a Leader until it has also
reached a Helper.

**A first version** also refused a new task's default start, and so failed a test that imports after a long outage. Such a start is at worst too late. The command prints it, and
`task start --at` mends it. So that stays open. A model tester twice saw `task end` at a Helper set an end that was as late, which has no test.

**Test.** The case `import-in-a-step-forward`, which is expected to fail with `--new`.
