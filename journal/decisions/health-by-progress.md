# Judging health by progress

**The problem.** Model testers stopped all counting on 0.5.0 with one bad node of three, while every `/readyz` passed. Health was
judged by heartbeats and empty probes, and those pass a wrong MTU, a narrow port and a hung disk. Several waits also had no end.

**The decision.** A node measures how long its work waits, and is sick while two partners do much better
(`multiraft/src/health.rs`). Whatever keeps failing gets a penalty that doubles (`grid/src/penalty.rs`). No success clears
a penalty, since small requests succeed on the very paths that lose jobs. This added about 1,300 lines of product and inline
tests, and deleted about 340.

## What was seen

One to four runs each, on a machine shared with other work, so the seconds are rough.

| Case | 0.5.0 | Now |
|---|---|---|
| `new-leader-with-hung-disk` | No result in 90 s | Collected in 3 s, when asked 15 s after the hang |
| `mtu-mismatch-keeps-the-lead`, also `--narrow` | No result in 120 s | 2 s after the load |
| `detour-misses-large-packets` | No result in 120 s | 2 s after the load |
| `helper-zone-loss-stalls-leader` | A backlog of 34 s, and growing | At most 2.5 s |
| `hung-spare-wedges-replacement`, and with `--drain` | No voter in 150 s | 46 s and 49 s, of which control waits 30 |
| `spare-without-room-for-marks` | The same | 33 s |
| `full-spare-takes-control` | No voter of control in 126 s | 32 s |
| `lost-name-floods-dns` | 214 questions a second | 5 |

`one-sick-node` uploads and collects hour after hour under 1,000 reports a second. These are the slowest hours, in seconds:

| One node's fault | At the Leader | At the Helper |
|---|---|---|
| Syncs of 0.9 s | 4 | 2 |
| Syncs of 3 s | 5 | 5 |
| A hung disk | 2 | 7 |
| A full disk | 3 | 3 |
| A wrong MTU | 7 | 9 |
| 2 Mbit/s | 10 | 8 |
| Large packets dropped towards the other cluster | 3 | 8 |
| The same towards one partner | 4 | Not run |

0.5.0 did about as well with slow syncs, and with a narrow port or a bad path at the Helper. With one bad link it took 11 s, and 30 s for the load's hour.

## Options

| Option | Why not |
|---|---|
| A leader that commits nothing for some seconds steps down | Under overload every leader would, in turn. |
| Padding every heartbeat | It finds a wrong MTU and nothing else, and an idle node pays for it. |
| Only handing over | A handover needs the leader's last entries to arrive, and its reads keep the followers loyal. Without stepping aside, the test of this never committed. |
| Padding the probes of the Helper | A server may answer before it has read the body. So a way is blamed if it loses a real request and then passes the probes. |
| Putting the size of control's results in the metadata | That would change the metadata for every node as results come. Control's leader polls every member anyway. In a cluster of a thousand, a node that has restarted may go four minutes without the size. |

## Wrong guesses

- **That a relative rule cannot churn.** With every port at 8 Mbit/s, the first version changed leaders 49 times, where 0.5.0 changed
  none. The busy node's links were compared with an idle one. Now a pair answers for its last delay under load, a pair that is late
  itself must be eight times better, and a lost probe counts no faster than a late one. The same load then changed no leader in three runs.
  Nor did syncs of 300 ms everywhere, or 30,000 reports a second on one core a node.
- **That large probes are cheap.** On every tick they come to 2 Mbit/s a node, on links that are short of room. They are now nine ticks apart.
- **That a spare need reserve only what a voter does.** The test of the reserve passed. On real processes a spare with 98 MB free then
  became a voter of no group, since the others waited for control. With control's log and state counted too, it kept 118 MB, and took every place.
- **That an order to make a learner can be repeated when it is late.** Each repeat undid the one before. With syncs of 0.7 s, a new cluster
  had deleted 59 replicas after 242 s, and had not formed. A leader now keeps waiting for its first order, and that cluster formed in 101 s (0.5.0: 102 s).

## What remains

- A link that carries over about 10 Mbit/s counts as busy, and not as sick, however much more is wanted of it. Counting then goes on at its pace.
- A link's delay under load is remembered for two minutes. A second node whose port narrows within that time may be found only afterwards.
- A Helper that is merely slow gets some jobs by a detour.

## Finer points, as of format 6

Heartbeats can pass while no work does. So each node measures how long its work waits, and tells its partners.

| Work | Is late after |
|---|---|
| A heartbeat | Two ticks |
| Entries and requests on their way to a partner | Two ticks for each 256 KB, up to 8 MB |
| A sync of a log or of the witness | 200 ms |
| The next entry of a group that it leads | 5 s |

Any two nodes of a triple can commit, and a pair is as late as the latest work of either node, or between them. A node is
*sick* when every pair that it is in has been late for 40 ticks, and twice as late as a pair of its partners, or eight times if
those are late too. If its heartbeats fail, eight ticks are enough. An idle pair counts as it did when it last had work. So nodes
that are all slow alike are not sick. Nothing but speed depends on this verdict.

- **A sick node** logs that it stands back, fails `/readyz`, and hands over its groups. If that takes 30 ticks, it closes
  those replicas for 50, and the others hold an election. A node whose disk is out of service does the same.
- **Once it is well,** it gets its groups back after 50 ticks. That doubles with each relapse, up to 6,000.
- **If only one link has stalled,** requests go around it, through the third node.
- **A node that votes nowhere, and could not fill a replica,** passes for silent, so control gives its place to another. That
  is so if its work has stalled, its disk or its `mark_dir` is full, or it has just failed to make a replica.
