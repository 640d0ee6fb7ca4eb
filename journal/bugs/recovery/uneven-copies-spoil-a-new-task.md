# After old copies of different ages, a new task took a forgotten task's key

Found by a model tester, before 0.7.0.

**How it showed.** A Helper's control was copied before a task was launched, and its other nodes after. Once all were put back, a new task
ended by itself, or its acknowledged reports were rejected as dropped.

**Cause.** Control gave out the forgotten task's key again, under which the other groups still held that task's state.

**The first fix.** Format 7 begins new keys 50,000 to 100,000 beyond those of an exposed copy, and the time chooses how far. That was a
guess. It did nothing for a task that was added before a partner had exposed the copy, or for a new lane. In the simulator the task then got the
forgotten key, and the lane was founded twice.

**Fix.** From format 8 nothing is guessed. Before a task gets a key, every lane and shard is asked for its last one. Before a group gets a number,
every member is asked for its last replica. Control goes on from beyond those. The skip by time is left only for entries of format 7, which must
keep their meaning.

A number that control has not given out proves that its disks are old. So the tasks stop until `task recover`, as when a partner shows that.
Skipping in silence would have left a forgotten lane's reports out of every total.

| Also weighed | Why not |
|---|---|
| Asking only after a cold start | Control cannot know of one: a copy holds whatever flag the original had, and the node that takes the call may have kept running. A time without contact would be another guess. |
| Having groups tell control as they follow it | A task could be added before they have. |
| Random keys | Backups, feeds and sweeps rely on keys that count up. |

**A slip.** The Leader told a new task by its ID, which `task apply` leaves at zero. So an unchanged file, `--prune` and `--dry-run` waited for
every group too. Both operators now ask only in a real launch of a task that they lack (`tests/cases/replication/apply-waits-for-a-group-with-nothing-new`).

**A slowdown.** 32 commands that proposed 24 tasks each took 88 s, against 13 s with 0.7.0 (`many-proposals-crawl`). The reads of every group were
blamed, and sharing them between callers changed nothing. The cause was the read of control before them. A node leaves 100 ms between two such reads,
admin calls take turns, and 768 times 100 ms is 77 s. That read no longer waits.

**Asking less often.** `task propose` makes a call for each task, and each still read every group. Control can go back only if most of its replicas
are closed and opened again. So each replica draws a random number as it opens, and a node asks the groups again only once a majority of control's
voters no longer give the numbers that it noted, or the groups or the era have changed. Control's term would not do, since a copy that is started can
reach the same term again.

**Cost.** A call that adds tasks, or repairs a Helper's, makes one small call to each of control's voters. The first at each node reads every lane and
shard, and waits while one has no majority. New groups wait while as many members are silent as a group has copies.

**What remains.** By reading: a forgotten lane is noticed only when the next group is made, and not at all if it is on nodes that control has
forgotten too. Only a splitsum partner shows those. A cluster that has gone on from one old copy skips the numbers of a second without an alarm.

Asking the members at other times would find little more. Control makes lanes for any triple that lacks them, so it asks at once if it knows the nodes. If it
does not, it has no address to ask, and no pin by which to believe a caller. While those nodes are down, its disks are the same as if they had never joined.

**Tests.** `tests/cases/recovery/uneven-copies-spoil-a-new-task`, and the simulator's `old_control`.
