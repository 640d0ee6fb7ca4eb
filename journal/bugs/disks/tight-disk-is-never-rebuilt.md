# A tight disk was never rebuilt

**Found by** a model tester, who tried to break [a fix](move-spends-the-reserve.md), and by `full-spare-takes-control` in CI. No release had it.

**How it showed.** A node with 450 MB free lost its data, and stayed out of a lane that had no backlog.

**Cause.** Below half of the reserve a learner refused every report, however few it lacked, and however much its group needed it.

**Fix.** The leader's messages say whether the group has all its voters. Only then does a learner wait, and only once its log has an eighth of the disk's usable space.

**Cost.** Replacing a lost voter could again [fill the receiver](lost-node-spends-the-reserve.md) with a backlog.

**Tests.** `tight-disk-is-never-rebuilt` and `full-spare-takes-control`.
