# Elastic membership, and a thousand nodes on one machine

Except under "A tree for the metadata" and "On a machine of its own", every figure is from one run, on 8 cores and a disk that other heavy work shared (load average 65 to 340). The kernel
shared those cores by session, so a compiler could take most of them from a thousand nodes. CPU and counts of sockets are
fair; latencies and peak rates are not.

## The problem

Reading the code gave six costs that grow with the cluster: reads of control, readings of the clocks, control's roll call,
collections, a job's entry on every shard, and polling. At 48 + 48 nodes an idle node took 0.7% of a core, which is 7 of
the 8 cores at a thousand. At 3,000 reports/s, every node made its own jobs of about 15 reports.

| 3,000 reports/s | Idle cores | Loaded cores, Leader + Helper | Sockets, Leader | Median upload |
|---|--:|--:|--:|--:|
| 48 + 48, before | 0.67 | 2.66 + 0.95 | 6,083 | 102 ms |
| 48 + 48, after, at the same tick | 0.51 | 1.67 + 0.38 | 4,115 | 14 ms |
| 150 + 150, tick 300 ms | 0.61 | 1.54 + 0.42 (starved: 2,585/s) | 9,377 | 518 ms |
| 500 + 500, tick 1 s | 1.07 | 2.77 + 0.47 | 18,706 | 47 ms |

"Before" also lacks jemalloc and the cheaper upload path, so it overstates the gain. The changes were not measured one by
one. The Helper's part, which neither of those touches much, is the cleanest sign that fewer jobs matter.

## What was chosen

- **One tick paces every idle loop.** Replication's beats are most of an idle node's cost, and they set the time to fail
  over. So the trade is a setting, which only a crowded `local up` changes.
- **The cluster metadata and the time come down a tree.** See [below](#a-tree-for-the-metadata).
- **Light traffic shares a lane within a neighbourhood.** One shared lane for the whole cluster would have every node dial
  every other in time. Neighbourhoods of 16 triples bound that, and a turn of 10 s reaches all 48 lanes in 8 minutes. After
  10 minutes every lane had made jobs. Each upload is still an entry of its own, and that is most of the Leader's CPU here.
  Gathering forwarded uploads again at the lane is the next saving.
- **Lanes move and go dormant; they never retire.** A lane may retire only when all its buckets are final, which takes up to
  90 days, and no drain can wait for that. Moving it needs no new rule: it keeps its ID, its seals and its sums. New triples
  reuse dormant lanes, so their number is bounded by the cluster's largest size.
- **Placement keeps no plan.** Each round derives its steps from the set of draining nodes, so a new leader of control, or
  an undone drain, needs no clean-up.

## What went wrong

- The first start of a thousand nodes took 167 s. Joining took 35 s, since one task synced every node's key files in turn.
  Then six groups were never founded, and were scrapped only after 120 s. The likely cause is that their orders timed out
  while 499 nodes with no metadata polled the founder ten times a second. With joins in parallel, those polls at the tick, and
  the timeout at 15 ticks, two starts took 18 and 20 s. A lost order still costs 120 s.
- After a lost zone was replaced, its nodes stayed spares for good when they returned. A spare now takes the place of any
  node that shares a zone within its triple, or is in two.

## A tree for the metadata

At first every member read control and its voters' clocks, less often the larger the cluster was. That bounded the reads, but
at 500 members control's leader had 1,250 to 1,800 sockets, sent the whole metadata to each, and a change took 10 s to spread.

| Option | |
|---|---|
| Relay every read, with a proof of freshness | It bounds connections always. But a read that decides something then depends on up to three nodes more. Not built. |
| **Relay only the polls** | A poll decides nothing, so it needs no proof. Fresh reads are rare, and still go to control. |

The news carries its age, so no node has to judge whether its parent is sound: when its own news is older than the old
polling period, it asks control as before. A time from a parent is taken only within 2 s of the node's own, so one node
cannot move a subtree's clock.

With the tree, the busiest of a thousand nodes had 314 open files when idle and 530 under load. The roll call should account
for about 240 of them at any size. In the drill, where control keeps losing its leader and a batch closes every 12 s, it was
still 1,900, as without the tree. Collections, and lanes with a backlog, could use the tree too.

## On a machine of its own

The first 10-minute run had a 99th percentile of 29 s, and a drill at 150 + 150 accepted a third of its load. Both shared
their cores with compilers. On 8 cores that ran nothing else the percentile was 12 ms, and the drill accepted all of its load at
500 + 500, on a build without the tree too. [The figures of 0.1.0](../measurements/figures-of-0.1.0.md#a-thousand-nodes-on-one-machine) include these runs.

- The drill's proxies needed more than the 20,000 open files of one process, so each 128 now have a process. They also had two
  64 KB buffers for each connection, and now have one for each thread.
- The first start there failed. That machine draws outgoing ports from 16,384 up, and a connection took a port that a node had
  reserved. `local up` now reads that range.

## 60,000 reports a second for 75 minutes

| | At cf37151, beside heavy work | At 1073b46 |
|---|--:|--:|
| The fleet's cores | the nodes' | others |
| Reports, all accepted at the first try | 273.6 million | 270 million |
| Upload p99, p99.9 and most | 59 ms, 4.5 s and 5.7 s | 20, 79 and 444 ms |
| From the hour's end to its exact result | 62 s | 60 s |
| The largest node's memory | 115 to 800 MB | 143 to 830 MB |

- The first run had one stall of seconds. Its cause was not found, and the second had none.
- Memory is not flat, and cannot be while IDs are kept for days: it grows by the index's filter and little else.
- CPU rose with the index. After 50 minutes, probing filters took 0.8 µs for each ID and replica.
- In one minute, at 210 million IDs, CPU rose by half and the 99th percentile of entries passed 100 ms. Afterwards CPU was lower than
  before. That fits every replica making its largest merge at once, since shards fill at one pace, but it was not profiled.
  Staggering the merges is untried.

## Finer points, as of format 6

| Work | As the cluster grows |
|---|---|
| A node's replication | Stays the same: two peers, unless groups are moving. |
| A node's uploads and jobs | It talks to at most 48 lanes, to one gatherer of claims for each 32 shards, and to four of the Helper's addresses unless they are busy. |
| A gatherer of claims | **Grows**: every lane or Helper node with a job sends its claims there. Each shard then takes one entry a round, however many nodes there are. |
| Shards | **Grows** with their number. On a thousand nodes, 64 shards cost 20 µs a report more than 16. |
| Expiry | Above 48 nodes, lanes hear of the watermark less often: every ten minutes among 500. They expire reports that much later. |
| Cluster metadata and cluster time | 16 members read them from control, and each member passes them on to 16 more. A change reaches 272 members in about 2 seconds, and 4,000 in 3. |
| While control has no leader | Each member asks control itself, and a lane with a backlog always does. That is about 48 reads a second in all, over a connection from each. |
| Control's failure detector | It probes 12 members every 3 seconds, and also those that are silent or that their partners have missed. So a lost node that holds groups is noticed within about 10 s at any size. A lost spare takes up to a quarter of a second for each member. |
| The size of the cluster metadata | **Grows**: it lists every member and group. A node fetches it when anything but the watermark changes. |
| A collection | **Grows**: control's leader seals and reads every lane. |
