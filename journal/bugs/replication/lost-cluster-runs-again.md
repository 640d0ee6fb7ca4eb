# Open: a lost cluster that runs again can release a bucket twice

**Found by** a model, by reading. It has not been run.

**How it would show.** An operator restores a backup, and the cluster that was called lost starts again. Each has the same keys and
tasks. A partner that lies sends each of them the same reports but one, gets a share from both, and learns that one measurement.

**Why it stays open.** The old cluster's disks and clocks, and all that it hears, are the same as after an outage with no restore. It
must serve then. The new one sees what it would if the old one were gone, and must serve too. Only the partner talks to both, and it is
the one that gains from silence.

| Weighed, by reasoning | Why not |
|---|---|
| The restored cluster calls the old nodes' addresses | It finds them only if they are in reach, which a lost site seldom is. To stop on an answer would help with a slip, but prove nothing. |
| A lease that the cluster renews in the backups' storage | That is a third party, whose outage would stop every release. Backups are plain files, and may be offline. |
| The old cluster waits for its operator after each long stop | It need not have stopped: it may only have been cut off from its operator. And a power cut must heal by itself. |
| Asking the partner | An honest one already releases each bucket once. |

**What bounds it.** `restore` demands `--old-cluster-is-gone`, and the manual's first step is to make sure of that.
