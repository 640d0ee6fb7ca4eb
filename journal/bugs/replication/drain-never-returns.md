# `member drain` never returned

**Found by** a model tester, working on nodes.

**How it showed, and why.** There were two ways.

- A dead voter of control was drained, with no spare. Its triple was dissolved, so control had to move three votes, and moves the second
  only once the dead node is removed. The drain waited for every group to settle.
- A place went to a spare with a full disk, which was then drained. No swap or dissolving began before the stuck move had ended.

**Fix.** A node is drained when it could be [removed](removal-refused-for-its-own-wait.md). If the rest of a drain waits for such a
removal, the command ends and says so, and `member remove` takes its names in whichever order works. From format 5, a draining node leaves
its triple without waiting for moves toward it.

**Cost.** While groups move and a drained node is down, `status` and `member list` take 2 s longer.

**Tests.** `placement::tests::a_drain_calls_off_a_move_toward_the_drained_node`, and the case `drain-lost-voter`.
