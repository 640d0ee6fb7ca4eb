# On separate machines

One machine cannot drop unsynced writes, cut a real link or show how throughput grows. These runs did. They were made by
models, and those up to "Overload and distance" by one that had written none of the system. All but the runs under "Overload and distance" ended in a judged history or an
exact collection.

## Method

Each node had its own virtual machine: AMD EPYC (Zen 5, IFMA), 2 cores and 8 GB unless 4 cores are named, and an 8 GB ext4
data disk, or 25 GB for the large indexes and backlogs. Clients had machines of their own. A power loss dropped unsynced writes, and the marks were deleted with it.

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

One histogram task and one hour, 1.26 KB a report, in bulk. Each figure is the rate of aggregation over 35 s, while more was
offered than the clusters took. Machines differ by a third, so the same 96 ran at once as 16 small pairs of clusters, then as
4, or as one. Every total was exact.

| At d80feaa, nodes a side | Shards | Aggregated a second | For each Leader node | Of the smallest |
|--:|--:|--:|--:|--:|
| 3 | 16 | 155,500 (135,000 to 177,000) | 51,800 | |
| 12 | 16 | 625,000 (610,000 to 642,000) | 52,000 | 100% |
| 48 | 48 | 2,103,000 | 43,800 | **85%**, against a target of 80% |

An earlier build with the same hedged writes gave 53,100, 53,800 and 43,600 (82%). Against the best small pair, 48 nodes reach 74%.

**What limits it is the Leader machines' CPU, and mostly their network.** They were 75 to 96% busy, of which the node had
0.5 to 0.7 of a core. The rest went to the tunnel, the virtual disk and the host. Helper machines were a third busy. At 48 nodes each
round of claims makes three times as many entries and waits for the slowest of 48 shards, and 2.7% of reports were stored
twice, where the earlier build had under 2% in small clusters. These were not measured apart.

**Hedged writes were the largest cost, at every size.** The first runs gave 90,000, 365,000 and 1,120,000 a second (78%), and
10 to 12% stored twice at 48 nodes, which was put down to size. In fact it is the whole budget for hedged writes, and any saturated cluster spent
it: once every entry takes over 60 ms, each looks slow. A win by the second lane also sends the next second's entries there,
over one more hop. Now a lane gets four times what entries have lately taken.

| The same machines, one after the other | 3 nodes a side | 12 | Stored twice, at 12 |
|---|--:|--:|--:|
| A hedged write after 60 ms | 120,000/s | 453,000/s | 10.5% |
| After four usual waits | 170,000/s | 703,000/s, nearly all that was offered | 0.6% |

The second build also had other changes, so not all of the gain need be this one's.

## Five billion IDs

`cargo run --release -p splitsum-lab --example preload` claims IDs through the shards' own logs, from a spare node, so they pass through
every table, checkpoint and merge. Each operator had 27 nodes and 27 shards, which is 556 million IDs a node. Filling took 7.4
minutes, and no new ID was refused. A second pair of clusters on the same machines had none, and the two took turns under the bulk load above.

| At d80feaa | Aggregated a second, two runs | Disk, a node | Memory, a node |
|---|--:|--:|--:|
| No IDs | 1,279,000 and 1,241,000 | | |
| 5 billion in each operator | 1,178,000 and 1,163,000: **93%** | 16.0 GB | 1.5 GB |

100,000 reports were then uploaded under IDs that only the Leader had, from the whole range, and as many under the Helper's.
None was counted: the Helper rejected exactly 100,000 as replays, and the total of the other 117,901,824 was exact.

An earlier run gave 92%, also exact, and a node with nothing cached was ready 0.8 to 1.7 s after its start. In that run one node's
disk filled twice during the preload, and the node was out of service for up to 3 s. It was merging 5 GB beside the inputs, while
checkpoints may still have held those of the merge before. A merge now waits while it would take half of the free space, and in
the later run no disk filled.

## Doubling, halving and losing a zone

Under `splitsum drill --clusters` for 8 minutes, with three zones and `replace_after_secs = 40`, both operators at once:

1. Double the cluster.
2. Cut off the zone of control's first node for 105 s. Its nodes crash, lose their marks and restart before it returns.
3. Drain the original half, control included, and stop it.
4. Cut the power of another zone, for good.

| | Leader nodes | Helper nodes | Rate | Reports | Batches | P1, P2, P3, P5 | Drain |
|---|--:|--:|--:|--:|--:|---|--:|
| 2a75579 | 6, 12, 6, 4 | 6, 12, 6, 4 | 30,000/s | 14.3 million | 371, all held to equality | held | 10 s |
| d80feaa | 12, 24, 12, 8 | 9, 18, 9, 6 | 60,000/s | 28.6 million | 378, all but one | held | 19 s |

The fleets had 99% of their rate accepted. The rest is about the share that racing collectors shut out of closed batches. A
lost zone's replicas went to half of the remaining nodes, which then held twice as many as the rest.

## A backlog of 100 million

The Leader had 27 nodes, for their disks, and the Helper 9. `page-load` and `errors` arrived at 60,000/s throughout, one report a
request, and 1% were sent again. The Helper was away for 27.5 minutes, across the end of an hour. Only the 8 GB disks can lose
unsynced writes, so one triple used those, and each of its nodes took a quarter of the usual share.

| At f382da3, with the fix in 795e441 | |
|---|---|
| Backlog | 100.2 million reports: 158 GB, and 534 GB on disk |
| Uploads | All 109,569,296 were accepted, and none got 503. 390 tries found the node that had lost power. The 99th percentile was 51 ms. |
| Memory, a node | At most 182 MB after 5 minutes, and 189 MB after 27. At most 455 MB in the drain. |
| Drain | **96 s** from the Helper's return, at up to 1.3 million/s. A Leader node lost power 22 s in, for 10 s. |
| Disk | The fullest had 1.4 GB free at the return, and never less than 1.3. |
| Results | Both tasks and both hours were exact. The older hour's came after 36 and 40 s, while four fifths of the newer still waited. |

**The run before it found a stall.** The lanes on the small disks had entries of about three reports, so a segment held
thousands. Their jobs read more than eight segments at once, and the log kept the offsets of only eight, so nearly every read scanned
a whole segment: 1.7 million system calls a second, for about 3,000 reports. The older hour took 162 s. The load was stopped
after 4 minutes with 600,000 reports still waiting there, and all was exact. Any lightly loaded cluster could have met this after
an outage. The first guess was that those disks were slow.

An earlier build, on 57 nodes, freed no disk until 85% had drained, and answered 143,417 tries with 503. Its memory reached 1.2 GB,
which fits jobs that kept whole entries.

## What was found

| Finding | Now |
|---|---|
| With one link cut, neither end reached the groups that the other led. | The third member relays. |
| A node that was cut off still answered 200 on `/readyz`. | It answers 503. |
| `status` blamed control when the node that it asked was the one cut off. | It says which is meant. |
| Bulk uploads starved the jobs. | They are throttled. |
| `fleet` panicked when its reader closed the pipe. | It stops quietly. |
| A drain freed no disk while another bucket's reports lay among the finished ones. | A third of a lane's work goes to the start of its log. |
| Leads go back to a node that is still catching up on its lanes. With its link full the hand-over fails, the groups have no leader for 1.5 s, and this repeats every 3 s. | A lead now returns only when its node has caught up in every group that the leader leads. That has not been run on these machines. |
| A node below `disk_reserve_mb` refuses uploads, and is still ready. | Kept: disks fill together, and collectors still need the nodes. |
| `member remove` failed just after `member drain` had returned, as another round of moves had begun. | It waits. |
| `status` gave a disk 9 minutes when it had about 6. It counts reports' bytes, and not the padding of small entries. | **Open.** |
