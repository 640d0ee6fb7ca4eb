# Elastic membership, and a thousand nodes on one machine

Every figure is from one run, on 8 cores and a disk that other heavy work shared (load average 65 to 340). The kernel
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
- **Reads of control are spaced by the cluster's size.** A stale view was already safe. A tree of relays would also bound
  control's connections, which reach 1,250 to 1,800 sockets and 80 MB on its leader. It needs a new call between nodes and a
  proof of freshness through each relay, and was not built.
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
  while 499 nodes with no view polled the founder ten times a second. With joins in parallel, those polls at the tick, and
  the timeout at 15 ticks, two starts took 18 and 20 s. A lost order still costs 120 s.
- After a lost zone was replaced, its nodes stayed spares for good when they returned. A spare now takes the place of any
  node that shares a zone within its triple, or is in two.
- The drill's proxies ran out of the 20,000 open files allowed at 500 + 500, so partitions were drilled at 150 + 150.
- That drill broke no promise in two runs, but accepted only 1,048 and 598 of its 3,000 reports a second. The first run
  searched every process for each restarted node twice a second. Mending that did not raise the rate. Its fleet has four
  connections a node, and its proxies share starved cores with the nodes. Whether the nodes themselves are slow with two
  dozen faults at once is not known.
