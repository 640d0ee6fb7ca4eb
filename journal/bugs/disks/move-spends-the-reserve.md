# A move filled the receiver's disk

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Leader of six nodes, with equal, small disks, has a backlog because the Helper is away. No disk is
down to its reserve. The operator drains one node, and control moves that triple's lanes to the other, whatever its
room. The Helper returns. No node has failed, so the move must fill no disk, and the backlog must drain by itself, to an
exact total. The move may be refused, or wait. It needs root.

**Cause.** `background.rs:65` uses an old checkpoint's size. Placement and learners ignore room
(`replica/requests.rs:187`).

The second of those is this bug's.

**Fix.** A learner refuses entries with bodies once half of its disk's reserve is spent. The move waits, and ends once the backlog has drained.
Stopping at the reserve itself would never let a lost disk be rebuilt beside equal ones that are down to theirs.

**Cost.** Placement still ignores room, so the receivers take no uploads while such a move waits. The first version also held up
[a lost voter's replacement](tight-disk-is-never-rebuilt.md).

**Test.** `tests/cases/disks/move-spends-the-reserve`. The receivers kept 47 MB free, where they had 5.
Its disks now have 320 MB and not 300. On a busy machine few reports count before the Helper stops, and the rest did not fit, with or without the fix.
The case has since [changed again](../../decisions/one-outcome-for-each-run.md).
