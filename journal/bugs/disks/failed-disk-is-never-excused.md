# A node with a failed disk was never excused

**Found by** a model tester, on release 0.6.0.

**How it showed.** One node's disk failed while its process ran on. A minute later another node rebooted, and the quiet groups stopped.

**Cause.** A replica that has nothing to write stays open on a failed disk, and answers heartbeats. It closed at the first write, which came
after the reboot, when no quorum was left to excuse it.

**Fix.** A node's answers already say that its disk has failed. Its partners now count that time as an outage, just as they do silence.

**Cost.** A node whose disk failed for over 30 s must be taken back by the others before it can stand in for one of them.

**Test.** The case `failed-disk-is-never-excused`.
