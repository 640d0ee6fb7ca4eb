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
`task start --at` mends it. So that stays open.

**An end (open).** A model tester twice saw `task end` at a Helper set an end that was as late. Counting from the time before the step would reject acknowledged reports if the step is right, as after an outage.
Having the command fail and name the step was tried, and dropped: it mended nothing, and the command also failed for ten minutes after any outage of a whole cluster. Run again with the clocks put right, the
command brings the end forward.

**Tests.** The case `import-in-a-step-forward`, which is expected to fail with `--new`, and `end-after-a-step-back`, which is with `--forward`.
