# A snapshot of one machine undid commits

**Found by** a model tester, on release 0.6.0. It is fixed unless no running partner has heard from the machine since the snapshot.

**How it showed.** Two nodes committed uploads while the third was down. One was put back from a snapshot, marks and all, and elected a
leader with the third. The hour gave 100 of 150 acknowledged reports, with no alarm.

**Cause.** A mark that matches its disk was the only proof asked for, and it lies on the machine that went back.

**Fix.** The partners hold the proof. Each node gives each partner a count that rises while they are in touch, and they compare counts on
each connection before Raft uses it. A node that is told a count which it has not reached gives up its marks and recovers. That needs no
start of the process, so it should also catch a snapshot that is resumed. No test resumes one, as that takes a virtual machine.

| Also weighed, by reasoning | Why not |
|---|---|
| Tying a mark to its inode | It passes the case, which copies files, but a real snapshot keeps inodes. |
| Recovering at every start | A resumed snapshot has no start. And any restart within 30 s of another node's death would stop its groups. |
| The virtual machine's generation ID | A node cannot count on having one. |
| Comparing the two machines' times since boot | It would narrow what is left, where the hypervisor puts that clock back. It is untried. |

**Still open.** Let the third node be out of touch from before the snapshot, or within about a second after it, until the restore, and let
the other be down then. The two that run hold just what they would if the first two had stopped at the moment of the snapshot, and must
serve in that run. Only a clock or the hypervisor could tell the runs apart. A partner of release 0.6.0 keeps no counts.

**Cost.** One more round trip on a new connection for entries or snapshots, and one small write to `mark_dir` each beat.

**Tests.** The case `machine-snapshot-undoes-commits`, and `rollback::` in `multiraft`'s `hosts`. With `--unseen` the case is expected to
fail, as is the second of those tests.
