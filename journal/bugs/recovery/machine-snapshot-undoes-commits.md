# A snapshot of one machine undid commits (partly open)

**Found by** a model tester, on release 0.6.0. It is prevented unless the machine's uptime runs on, and no running partner has heard from it since the snapshot. Then
[the group halts](../../decisions/never-cut-off-a-commit.md) when the node that knows better is back.

**How it showed.** Two nodes committed uploads while the third was down. One was put back from a snapshot, marks and all, and elected a
leader with the third. The hour gave 100 of 150 acknowledged reports, with no alarm.

**Cause.** A mark that matches its disk was the only proof asked for, and it lies on the machine that went back.

**Fix.** The partners hold the proof. Each node gives each partner a count that rises while they are in touch, and they compare counts on
each connection before Raft uses it. A node that is told a count which it has not reached gives up its marks and recovers. That needs no
start of the process, so it should also catch a snapshot that is resumed. No test resumes one, as that takes a virtual machine.

| Also weighed, by reasoning | Why not |
|---|---|
| Only tying a mark to its inode | It passes the case, which copies files, but a real snapshot keeps inodes. |
| Recovering at every start | A resumed snapshot has no start. And any restart within 30 s of another node's death would stop its groups. |
| The virtual machine's generation ID | A node cannot count on having one. |

**Second fix, for a partner that was down at the snapshot.** A count carries the machine's raw monotonic clock, and the partner adds the time
since it heard it. A machine that is over a second short of that, and a thousandth, recovers. The file of counts also names its own inode and
time of birth, so marks that are put back as files are void. A sole voter ignores the clock, since it could not recover.

**What cannot be prevented.** Let the third node be out of touch from before the snapshot until the restore, let the other be down then, and let the hypervisor
keep the uptime running. The two that run hold just what they would if the first two had stopped at the moment of the snapshot. To wait in that
run would mean that no returning node ever makes a majority. Nor is there a clock to compare at a partner of 0.6.0.

**Tried: a process that has stood still for 2 s recovers,** as after a reboot. A machine that is resumed with its uptime running on sees that gap, so this
was built. Its branch, `forks-pause-recovers`, no longer exists, and was never merged, so only this account of it is left. In a hosts test the paused node then lent no vote until both others were back. But a plain pause looks the same.
With one node just dead, a pause of 3 s on another stopped the group for all 30 s of the test, and it would wait until the dead node is back or the operator
runs `recover`. So swapping or a debugger would turn one lost node into an outage, to guard against a restore that the manual forbids. Nor did it help the
open test, whose process is stopped at the snapshot. It was not taken. A paused leader only [gives up its term](../../decisions/one-term-one-history.md).

**Why a batch that is released before the halt has no mark.** Call the restored machine A, the node with the lost commits B, and the third C. These two
runs leave A and C with the same disks, clocks and messages:

| | A fork | An ordinary double fault |
|---|---|---|
| First | A's snapshot is taken, and C loses touch with both others. | B dies, and A is paused or stopped. |
| Meanwhile | A and B acknowledge reports. | Nothing commits. |
| Then | B dies, and A is put back, with its uptime running on. | A goes on. |

So a rule that marks the first result marks the second. It would fire at each restart or pause of 3 s beside a dead node, on every bucket that had begun.
Only B's own disk could lift it, and a mark that is stored with a result stays. The Helper cannot tell the two apart either, unless a job had carried the
lost reports, and then the batch is withheld. Such a mark is possible, at the price of calling exact totals incomplete after faults that the promises
cover. It was weighed by reasoning, and not built. Holding results until B is back would make one dead node an outage.

**Cost.** One more round trip on a new connection for entries or snapshots, and one small write to `mark_dir` each beat. A virtual machine whose
clock stands still for over a second recovers as after a reboot, so its groups wait if another node died in the last 30 s.

**Tests.** The case `machine-snapshot-undoes-commits`, and `rollback::` in `multiraft`'s `hosts`. Both now put the marks back in place where they
test the counts, since copies would pass for another reason. `--clock` puts the uptime back with a time namespace. No hypervisor was tried. With
`--unseen --in-place` the case demands the halt, and all 150 reports after `recover`. The last of those tests is expected to fail, since the past is
served until then.
