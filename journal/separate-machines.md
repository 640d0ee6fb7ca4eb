# On separate machines

One machine cannot drop unsynced writes, cut a real link or show how throughput grows. These runs did. They were made by a
model that had written none of the system. All but the runs under "Overload and distance" ended in a judged history or an
exact collection.

## Method

Each node had its own virtual machine: AMD EPYC (Zen 5, IFMA), 2 cores and 8 GB unless 4 cores are named, and an 8 GB ext4
data disk. Clients had machines of their own. A power loss dropped unsynced writes, and the marks were deleted with it.

**The network is the limit in every throughput figure.** It is tunnelled through the machines' own cores. On a saturated
Leader machine the node had about 0.65 of the two cores, and the tunnel, the kernel and the host the rest. Helper machines
were under half busy. A second set of machines carried 68,000 reports/s where the first carried 90,000, and 69,000 with an
earlier build. So compare figures only within a set. Each is one run.

Faults ran under `splitsum drill --clusters`, with the tasks in `scenarios/tasks.toml`, 1% invalid reports, 1% repeats and
racing collectors. Rates were read from `/metrics` each second. P4 was not checked, as that needs the drill's own clusters.

## Faults at 12,000 reports/s

Three nodes and a spare on each side, with `replace_after_secs = 40`. **P1, P2, P3 and P5 held in all eight drills**: 31
million reports, and 2,052 batches, all but eight of them held to equality. Two drills ran at 5129e0c, three with the fixes
below, and three at 2470ef5. The last three repeated the first two's faults unchanged, and destroyed nodes that had no spare.

| Fault | Service |
|---|---|
| One node loses power, control's leader too | The others accept every first try, with p99 under 100 ms. |
| The Leader's cluster loses power; both do; twice in 3 s | Uploads are stored 2 to 5 s after the nodes start, and all has caught up within 15 s. |
| The Helper's cluster loses power | No upload is refused. Jobs resume 3 to 6 s after it starts. |
| A node is cut off, both ways or one | The others accept every first try. Its own uploads wait 10 s for their 503. |
| One link of a triple is cut | Jobs fell to a quarter and no batch finished. After the fix, a dip of 2 s. |
| The operators are cut off for 20 s, or one way for 15 | No upload is refused. The backlog is gone 3 to 11 s after. |
| Control's leader is destroyed, on each side | The spare holds every group 5 to 11 s after `replace_after_secs`. |
| A node is destroyed, and a new one joins at its address | With no spare, the cluster is healthy 4 to 9 s after the join. |
| A disk does 20 operations or 1 MB a second | Every first try is accepted, on that node too, with p99 under 70 ms. |
| A disk is full | That Leader node answers 503, and the others accept all. It is back within 3 s of having room. |
| A clock jumps a year either way, or six ahead, control's leader too | Nothing shows. |
| A node restarts with its clock 20 years ahead | It is out of service until the clock is right, and the others serve. |

## One node dies or pauses

Three 4-core nodes a side. Five tries on each side, 20 s apart, two of them on control's leader. The node returns after 10 s.

| Reports/s | First tries accepted by the other nodes, in the next 10 s | Their worst p99 | Target |
|--:|---|---|---|
| 30,000 | All, in ten tries at 5129e0c and ten at 2470ef5 | 115 ms; 95 ms | met |
| 60,000 | All in the first try, and as few as 39% later | 958 ms, and then over 10 s | **missed** |

These machines carry about 70,000/s, so at 60,000 a restarted node had not caught up when the next one failed. Commits then
waited 8 s for it, and the queue lasted for the rest of the run. The promises held. The first guess was the client's own
tunnel, which was 80% busy. The same load from two client machines did better in the first try (500 ms), and no better after.

A node's return costs more than its death: at 30,000/s the others' p99 reached 635 ms, and once 0.3% of a node's tries failed.

## Overload and distance

| Three nodes a side | Peak | Aggregated at three times that | Most memory |
|---|--:|--:|--:|
| One report a request, on 8,192 connections | 45,000/s | 44,000/s (97%) | 570 MB |
| Bulk, at 5129e0c | 90,000/s | 37,000/s (41%) | 590 MB |
| Bulk, throttled, at 2470ef5, on the second set | 68,000/s | 54,000/s (79%) | 610 MB |
| The same at 2ecdc11 | 66,000/s | 58,000/s (88%) | 550 MB |

The throttled runs kept the schedule of 270,000/s, which is four times their peak, and their figures leave out the first 9 s,
in which jobs still starve. A fleet's connections bound what it really offers: in bulk it had 768.

With 100 ms between the operators, throughput was 98% of that with none for single reports, and 97% in bulk.

## Adding machines

One histogram task and one hour, 1.26 KB a report, in bulk for 20 s, before the throttle. Every total was exact.

| Nodes a side | Shards | Aggregated, with a steady backlog | For each Leader node | Draining with no uploads |
|--:|--:|--:|--:|--:|
| 3 | 16 | 90,000/s | 30,000 | |
| 12 | 16 | 365,000/s | 30,400 (101%) | |
| 48 | 48 | 1,120,000/s | 23,400 (**78%**, against a target of 80%) | 2,900,000/s |

At 48 nodes, second offers stored 10 to 12% of the reports twice. Not measured apart: each job's claims go to three times as
many shards, and 96 virtual machines may share hosts.

## A backlog of 100 million

The Leader had 57 nodes, for their disks, and the Helper 48. The build was that of the last table. To save time the backlog
was filled at 920,000/s in bulk, 1% of it replays, while single uploads for a later hour arrived at 60,000/s throughout.

| | |
|---|---|
| Backlog | 106 million reports, 133 GB. No upload was refused while it grew, and memory stayed at 200 MB a node. |
| Drain | 56 s from the Helper's return, at up to 3.6 million/s. A Leader node lost power 12 s in. |
| Results | 101,199,872 and 10,500,000 reports, both exact. The older hour came first, after 46 s. |
| **Missed:** no upload refused | 143,417 tries got 503 during the drain, as disks that had 0.5 GB of room reached their reserve. |
| **Missed:** flat memory | 370 MB for most of the drain, and 1.2 GB for about 10 s near its end. |

The later hour's reports lay all through the log, so nothing was deleted until about 85% had drained. The peak came when
those thinly spread reports were read, which fits jobs that kept whole entries in memory. 4b31efc ends that. At 2ecdc11, three
nodes drained a like mixture of 4.2 million in at most 380 MB, and refused nothing, but their disks still grew from 5.5 to
6.9 GB first. An earlier run, with 4.6 million, filled its disks just as the Helper returned, and refused uploads for 6 s.
A first try at the large run stopped the Helper before most fleets had its key, and so queued only 27 million, also exact.

## What was found

| Finding | Now |
|---|---|
| With one link cut, neither end reached the groups that the other led. | The third member relays. |
| A node that was cut off still answered 200 on `/readyz`. | It answers 503. |
| `status` blamed control when the node that it asked was the one cut off. | It says which is meant. |
| Bulk uploads starved the jobs. | They are throttled. |
| `fleet` panicked when its reader closed the pipe. | It stops quietly. |
| A drain frees no disk while another bucket's reports lie among the settled ones. | **Open.** Leave room for what arrives during the drain. |
| Leads go back to a node that is still catching up on its lanes. With its link full the hand-over fails, the groups have no leader for 1.5 s, and this repeats every 3 s. | A lead now returns only when its node has caught up in every group that the leader leads. That has not been run on these machines. |
| A node below `disk_reserve_mb` refuses uploads, and is still ready. | Kept: disks fill together, and collectors still need the nodes. |

Not run: 5 billion stored IDs, and doubling, halving or losing a zone under load.
