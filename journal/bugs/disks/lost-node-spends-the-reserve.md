# Draining a dead node filled the other triple's disks

Found by a model tester, before 0.7.0.

**How it showed.** A dead node's triple was dissolved while it had a backlog. The three receivers fell to 4 to 15 MB free, where 16 is full, in
9 of 10 runs. Another task then gave no result.

**Cause.** Since [an earlier fix](tight-disk-is-never-rebuilt.md), a learner whose group lacked a voter took reports until well past full.

**Fix.** Such a learner waits once the disk is nearly full: within a hundredth of its size, and from 16 MB to 1 GB.

**Cost.** Its group has one copy fewer until the backlog drains, or the disk gets room. Before, that copy would have been on a nearly full disk.

**What remains.** The disks fell to 20 to 29 MB, and not to 32, probably through entries that were on their way. The tester once saw a greater
overshoot with a live node. Nothing bounds that. The case has passed in each run with the fix, and [must now pass](../../decisions/one-outcome-for-each-run.md).

**Test.** `tests/cases/disks/lost-node-spends-the-reserve`, and the order of the levels in `disk/space.rs`.
