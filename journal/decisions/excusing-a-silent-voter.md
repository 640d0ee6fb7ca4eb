# A reboot while another voter is down

## The problem
A rebooted replica cannot tell its disk from an old copy, so it waited for every member. On Kubernetes each restart of a pod is a reboot. So during a zone's outage, one restart stopped the
cluster until the zone was back. The case `one-down-one-reboots` showed it. [No rule on the two remaining disks](../bugs/replication/rebooted-voter-waits-for-a-silent-one.md) can help, so the group must change before the reboot.

## Options
The first two were judged by reasoning alone.

| Option | For | Against |
|---|---|---|
| Drop the silent voter | No new rule for recovery | It is copied afresh after each outage of a minute. It also has the faults of the next. |
| Demote it to a learner | It keeps its data. | A group of two that loses a disk needs `recover`. In control each demotion is a move, which blocks the next. Five voters that shrink to three commit on two disks, and two disks may be lost. |
| **Keep it as a voter, and send it nothing** | To Raft that is only lost messages. Quorums keep their size, and placement sees no change. It can be undone without a commit when another voter is empty. | A flag in each membership, and a look at it for each message |

The third is built. A member goes from present to absent to excused and back, one committed step at a time.

## Each clause is needed
Each row is a test in `recovery_model/absence.rs`, under control's rules and the other groups'.

| Without | What breaks |
|---|---|
| Skipping an excused member | The rebooted replica does not recover. |
| Sending an absent member no entries | a commit |
| Not asking for its vote | one leader |
| Committing the absence before the excuse | a commit |
| Committing the end of the excuse before sending again | a commit |
| A commit in the leader's own term first | a commit, with five voters |
| A quorum of recovered voters for a recovery that skips | a commit, with five voters |
| Recalling the absent beside an empty voter | recovery |
| An absent replica never standing | a commit |
| Borrowing from it if its log is the furthest | recovery |
| Ending the recall when that voter asks after all | a commit |

Random walks mix absences with every other fault, with three voters and five. One found an older gap that needs no absence: a replica that comes home
from another machine could lead one term twice, if all others rebooted and none held an entry of that term. That seemed harmless, since no walk lost a commit by it. A test in `moving.rs` does,
by then restoring the other machine's disk. The cause was that a recovered replica would repeat its last vote, so a recovery now spends that too.

## The trade-off
An excused voter that returns cannot stand in for one that has failed meanwhile. That costs something only if it returns without a reboot, since it would otherwise wait for that one anyway.

`tools/journal/years-of-faults.py` plays 1,000 years of the same faults against each setting. It models who waits for whom, and not the code. Its rates are guesses, and it has no spare and no operator.
These are minutes of outage a year, for seeds 1 and 2. All three worlds also have rare, long outages of machines and zones.

| Each node, in a year | Copies | Never excuse | After 300 s | After 30 s | After 3 s |
|---|--:|--:|--:|--:|--:|
| Pods: 50 reboots, 20 cuts of 10 s | 3 | 69, 67 | 27, 24 | 11, 9.5 | 9.8, 9.0 |
| | 5 | 46, 54 | 8.3, 6.9 | 2.7, 2.4 | 2.3, 2.0 |
| Machines: 12 reboots, 30 cuts of 10 s | 3 | 34, 31 | 19, 15 | 13, 9.0 | 12, 9.8 |
| | 5 | 12, 14 | 4.5, 6.3 | 2.9, 3.0 | 2.9, 3.2 |
| Bad links: 2 reboots, 100 cuts of 5 minutes | 3 | 53, 57 | 73, 78 | 113, 113 | 119, 119 |
| | 5 | 6.1, 6.6 | 11, 11 | 18, 17 | 19, 19 |

So excusing cuts outages to between a seventh and two fifths where nodes reboot, and doubles them where long cuts are fifty times as common as reboots. The default is 30 s, since less gains almost nothing.
`excuse_after_secs = 0` keeps the old behaviour. Five copies without excuses would do little for pods, because each rebooted replica stays out for as long as any node is down.

## What still waits
A reboot within 30 s of the first fault, a reboot of both others at once, and a group whose full voter [lacks the end of the log](../bugs/replication/full-voter-prevents-an-excuse.md).

The recall rests on "empty" meaning that a replica recovers before it takes part again, as recoveries already do. A disk that was unmounted for one start and then came back beside its mark broke that,
for longer than was thought here. So [the mark is now voided](../bugs/replication/start-without-its-disk-keeps-the-marks.md).

## Wrong guesses
- That demotion would serve five copies too. It would have quietly cut their durability to that of three.
- That an absent voter could never win an election, since its log is behind. After a recall it need not be. Walks of 20,000 states missed that, and a longer one found it.
- That an absent voter could at least vote. The model elects two leaders in one term that way.

It added about 420 product lines with their unit tests, and deleted about 50.
