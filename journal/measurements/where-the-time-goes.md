# Where the time goes

**The question for many machines.** Does a Leader of 15 nodes with 8 cores take a million values a second as pings,
through a zone's loss and across regions, and what binds each phase? That is 120 cores and 15 disks and links, which
one 32-core machine does not have. Overload needs only three nodes a side.

**It does in one region, on a fifth of its cores.** The machines mostly wait. The hard cases are a lost region, where one
TCP connection is too few, and overload, where a few starved reports keep the whole log on disk.

## Method

A model made these runs, once each, with a release build of 58468e48. The Leader had 15 virtual machines and the Helper 6,
in three zones, and the fleets 6 or 12 more. Each had 8 cores of a Zen 5 with IFMA, 32 GB of memory and 24 GB of free
disk. That is the target's full size, with a smaller Helper than it allows. The runs last minutes, and not an hour.

**The machines are shared, and differ.** The host stole 10% of a Leader's time on average, and up to 59% of one's. The network
is a tunnel through the machines' own cores, with packets of up to 60,000 bytes.

A ping is the reference ping, of 50 values in 18.6 KB, so the target is 20,000 a second. It has 800 hourly slices, of
which the nth gets 1/n of the first's reports. Plain reports are two Histogram(32) for each SumVec(8). Most runs had 1%
invalid reports, and those on kept connections 1% repeats. Reports were dated in an hour that had ended, and collected
once all were summed. Browsers wait 30 to 300 ms a round trip, and try once. There was no balancer.

## The table

Times are seconds from the first upload, to within half a second. Three of them say when half, 90% and the last of the
Leader's machines had finished, or of the batches in a collection. Shares are Leader / Helper, in percent of all cores.

| | Pings on kept connections | Pings from browsers | Pings, with a zone cut off for 60 s | Plain, from browsers | Draining a backlog | Pings, as many as it takes |
|---|---|---|---|---|---|---|
| Load | 20,000/s for 60 s | 20,000/s for 60 s | 20,000/s for 130 s | 60,000/s for 45 s | 76 million, under 60,000/s | 4.7 million, offered at 120,000/s |
| **Time, with the collection** | **72** | **70** | **144** | **53** | **78** | **73**, without it |
| **The limit** | **60.3** | **60.8** | **130.3** | **45.6** | **20** | **50** |
| What sets it | The schedule | The schedule | The schedule | The schedule | The Helper's links | The Leader's disks |
| Upload | 60.5, 61, 61 | 61.5, 61.5, 61.5 | 131, 131.5, 131.5 | 46, 46, 51.5 | | 70, 70, 70 |
| Verify and sum | 63.5, 65, 65.5 | 64.5, 65, 65.5 | 134.5, 135.5, 136.5 | 47.5, 48, 51.5 | 54, 63, 77 | 72, 72.5, 73 |
| The same at the Helper | 65, 65.5, 65.5 | 64.5, 65.5, 65.5 | 134.5, 136.5, 136.5 | 51.5, 51.5, 51.5 | 77, 77, 77 | 72, 72.5, 72.5 |
| Collect, from its own start | 5.0, 5.5, 6.5 | 4.0, 4.4, 4.5 | 5.7, 6.5, 7.5 | 1.1 | 1 after the drain | Disturbed by the profiler |
| An upload's p50, ms | 19 | 590 | 22 | 610 | 34 | 13,700 |
| Its p99, ms | 420 | 1,630 | 15,900 | 17,400 | 150 | 38,500 |
| The median node's p99, ms | 43 | 995 | 270 among the others | 1,080 | | |
| Computing | 12 / 7 | 13 / 8 | 10 / 10 | 13 / 3 | 14 / 15 | 25 / 16 |
| Sending, in the kernel | 3 / 1 | 4 / 1 | 2 / 1 | 6 / 0 | 3 / 1 | 5 / 2 |
| Sending, in the tunnel | 4 / 1 | 6 / 2 | 3 / 2 | 9 / 1 | 4 / 2 | 8 / 3 |
| On disk, in the kernel | 2 / 0 | 1 / 1 | 1 / 1 | 1 / 0 | 9 / 1 | 6 / 1 |
| Waiting | 79 / 90 | 76 / 89 | 84 / 87 | 71 / 96 | 68 / 80 | 56 / 78 |
| Of that, for the disk | 2 / 0 | 1 / 0 | 1 / 0 | 1 / 0 | 2 / 1 | 3 / 1 |
| The rest, for | Uploads | Uploads | Uploads | Uploads | Reads, and then single lanes | Commits |
| A Leader's disk is busy | 22% | 18% | 18% | 11% | 26% | 32% |
| Committing an entry, mean ms | 9 | 17 | 11 | 23 | 12 | 280 |
| CPU a report, µs | 690 / 180 | 620 / 160 | 590 / 150 | 170 / 20 | 14 / 11 | 440 / 96 |
| Its limit, µs | 43 / 23 | 103 / 23 | 43 / 23 | 66 / 4 | 4 / 4 | 43 / 23 |
| Why the last were last | Probably small slices, which wait for a job. The worst p99 is on a machine with 33% stolen. | The same. The worst p99, 6.5 s, is on a machine that lost half its time for 20 s. | The fleets' 10 s timeout on the lost nodes, which cost 3% of first tries | One machine had 59% stolen. It gave up its leads, but kept its browsers. | One lane had 17% more than the median, and barely moved for 45 s. | No tail: all were slow together. |
| Totals | Exact | Exact | Exact | Within the unknown: see below | Exact | Exact |

Latencies are those of the worst fleet, and the drain's cover the outage too. The drain counts from the Helper's return,
and a node has finished it when under 30,000 reports wait there. Its backlog was 70 million reports in bulk, which is a
20-minute outage's, and the live ones of 94 s.

The slow machine cost 9,780 of 2.7 million plain browsers their one try. Of those, 3,739 never learnt their outcome, so no
exact total is known. The count was 161 above those that were told of success.

**How the shares were measured.** `perf` sampled every core of every node for 5 s in the middle of the run: while the zone was away, and
15 s into the drain. A stack's functions decide its row. Waiting for the disk, the disk's own time and the CPU are from `/proc`, up to
the 90%. What the idle cores wait for is inferred from the queues and commit times. The same sampling of a collection
found the Leader 93% idle and the Helper 89%. Control's leader, which drives all 800 batches, used one core.

**How the limits were counted.**

- A paced run cannot end before its schedule. A browser adds three round trips. Collecting moves 76 MB of sums from 15 lanes to one node, in 0.3 s.
- The disks' and links' own limits were not measured. The most that a node was seen to sustain stands in for them:
  350 MB/s written, and 300 MB/s received. So those two limits may be too high. The drain sends each Helper node 6.1 GB, and
  the last column writes 17.6 GB on each Leader node. By cores alone they would take 6.5 s and 1.7 s.
- A ping needs 2.4 µs of [X25519](../decisions/hpke.md) and 20 of [Prio3](../decisions/ping-vdaf.md) on each side. The Leader adds six passes of AES-GCM and five copies in the kernel, each at about
  10 GB/s. A plain report needs [4 µs](../decisions/ladder.md) a side, and a browser's connection [60](../decisions/handshakes-in-batches.md). These are earlier measurements of
  the best code that we have, and not proofs.

## What binds each phase

| Phase | What the measurement shows | What follows |
|---|---|---|
| Upload | An entry holds 7 pings, and the disks take 1.5 writes for each ping. Of the Leader's samples outside the tunnel, wake-ups and the rest of the kernel are 32%, Tokio, Raft and jobs 20%, sockets 17% and the disk 10%. HPKE and Prio3 are 6%. | The CPU is 16 times its limit, and is spent on each entry and not on each ping. |
| Verify and sum | A job holds 7 pings, since 15 lanes each cut up 800 slices. A ping waits about 2 s. At the Helper, page faults cost two thirds as much as HPKE and Prio3. | Fewer and fuller jobs, in memory that is kept |
| Collect | The first of 800 results comes after 2.5 to 5 s, and the last 2 to 3 s later. Across regions that is 9 s and 4 s more. | It waits. The steps need fewer rounds, and not less work. |
| Drain | For 20 s it made 0.4 million a second, while each Leader node read up to 270 MB/s for about 35 MB/s of reports. Then it made 2.2 million. The last lane ran alone for 13 s, at 190,000 a second. | Read less for each job, and let other nodes work on a lane's backlog. Why it reads so much was not found. The guess is that two hours share each entry. |
| Pings at their most | It takes 70,000 a second, or 3.5 times the target, with cores 40% busy. Threads that read the log back take 26% of the node's CPU. | Whether the tunnel or the replication's window holds up commits was not separated. |

## Pushing further

Every total here was exact, but for the overloaded browsers'. That was 754 above those told of success, with 71,886 unknown.

| Load | What happened |
|---|---|
| The target in three regions, 30, 50 and 70 ms apart | It is taken, with commits of 60 to 120 ms. Nothing is summed for the first 10 s, for no known reason. |
| The same, with the middle region cut off for 50 s | **Uploads fall to 7,000 a second,** commits take 1.8 s, and cores are 9% busy. The queue lasts until 55 s after the region's return. |
| The same, with that region's nodes killed | 18,000 to 20,700 a second, with commits of 420 to 680 ms |
| Cut off again, with `net.ipv4.tcp_wmem` at up to 32 MB | 20,000 a second, with commits of 220 to 390 ms |
| Pings on 3 + 3 nodes, at 28,000 a second for 5 minutes. They take 15,000 to 17,000. | **11,600 a second on average, or about 70%,** and 2,200 in the worst 20 s. A collection meanwhile took 12 s. |
| Browsers on 3 + 3 nodes of one core, at 34,000 a second for 280 s. Their best 20 s had 22,000. | 20,000 a second, or about 90%. The median upload took 8 to 10 s. The nodes' tunnels were nearly full, and the fleets ran out of ports and sent only 24,000, so **this did not test twice the capacity.** |
| 6,000 pings a second on 3 + 3 nodes: 90% late over three hours, 30% invalid and 30% repeated | All are taken, with a p99 of 170 ms against 90. The Leader's CPU for each upload is no higher. |
| 60,000 plain reports a second on 3 + 3 nodes, half of them late over 144 hours, and no Helper for 60 s | The 3.9 million drain in under 20 s. During the outage 0.4% of first tries waited 10 s for one of the fleet's connections, for no known reason. |

**A lost region.** One TCP connection carries all entries from one node to another. Linux's default send buffer of 4 MB gave a bare
connection 40 MB/s at 70 ms, and `ss` showed the node's buffer full. The target needs 37 MB/s on each. After a silent cut the fleets' retries
push it over, and then about 40 entries a second are also offered to a second lane. The nodes sent twice the bytes that they stored.
Several connections for each peer would need no setting. The next bound is probably the 4 MB of unanswered appends.
[Both were lifted](../decisions/long-links.md) after these runs.

**Overload.** From the first second of saturation, some report of the 800 slices waits while later ones pass it. The oldest reached 200 s,
although a node had only 1 to 2 GB pending. The log is freed from its start, so it grew to 20 GB in 70 s, and uploads got 503 for full
disks. The 15 nodes showed the same growth. Larger disks would only put it off. At the target's rate the oldest stays at 6 s.

**A wrong guess.** The first run of plain browsers lost 1.4%, which looked like the nodes' doing. But it lost them evenly on every node,
and almost all from two of six fleets, whose tunnels were using a whole core. Its count was 94 above those told of success, with
13,763 unknown. Twelve fleets made the run in the table.

An hour at the peak, a backlog of 100 million and two billion remembered IDs were [run later](full-size.md).

## The table again, after the day's speed work

A model repeated four of the runs, once each, on fresh machines of the same sizes, with 12 fleets throughout. The build had the day's
speed work and [long links](../decisions/long-links.md), but no remedy for overload. **The hosts stole 11 to 23% of the Leaders' time, and half of several
machines'.** So CPU times are not comparable to better than that, and tails belong to those machines.

| | Before | After |
|---|---|---|
| **20,000 pings a second for 60 s:** CPU a report, Leader / Helper | 690 / 180 µs | 390 / 88 µs |
| The last is summed after | 65.5 s | 68 s, with about three times as many waiting meanwhile |
| Collecting 800 slices | 6.5 s | 5.8 s |
| An upload's p50, the worst fleet's p99, and the median node's | 19, 420 and 43 ms | 37, 200 and 81 ms |
| **As many pings as it takes:** stored a second | 70,000 | 83,000 |
| Summed a second meanwhile | About as many | **44,000.** The rest drain afterwards at up to 93,000. |
| CPU a report | 440 / 96 µs | 290 / 63 µs |
| **A drain** under 60,000 a second | 76 million in 78 s | 64 million in 56 s. The fleets stored no more in the time. |
| Its rate | 0.4 million for 20 s, then 2.2, then one lane | 1.3 to 1.6 million from the 10th second to the 50th |
| **A region cut off for 50 s:** stored a second | Falls to 7,000 | **20,000,** once the fleets have given up on the lost nodes after 10 s |
| An entry takes | 1,800 ms | 210 to 300 ms |
| Entries are back to normal after the heal | Not within 55 s | In about 27 s |
| Summed a second meanwhile | What was stored | **11,000 to 16,000.** The backlog reached 670,000, and did not fall until the load ended. |
| Collecting across regions | 13 s | 16 s |
| **28,000 pings a second on 3 + 3 nodes for 5 minutes:** stored a second | 11,600, and 2,200 in the worst 20 s | 11,100, and 1,260 |
| The oldest report, and the disks | 200 s, and full | 350 s, and full after 80 s |
| A collection meanwhile | 12 s | **706 of 800 batches in 60 s,** when it was stopped |

Every total of the 15 nodes was exact. That of the overload was not checked, since its fleets were still retrying when the time ran out.

**Overload is no better,** and summing now falls behind the uploads at about 45,000 a second on 15 nodes, with the Helper's cores 9% busy.
Why was not measured. In the lost region, one pair of nodes took only 1,300 a second each, with waits of 11 s: one of the two had half its
time stolen. The other eight nodes' p99 was 1 to 3 s, over a run that includes the failover.

### Faults under load

The aim is that at 80% of capacity, the other nodes' p99 stays under 250 ms. **It was missed, and these machines could not have shown it.**
Clients spread evenly, so the slowest machine sets the capacity. At 64,000 and at 38,000 pings a second, machines that had lost half their time
were saturated with no fault at all. Each cell has the median of the other nodes' p99s, and how many of them were under 250 ms.

| Pings a second | No fault | One killed | One paused | One wiped | A zone killed |
|---|---|---|---|---|---|
| 20,000, for 26 s | 93 ms, 12 of 15 | 73 ms, 10 of 14 | 114 ms, 12 of 14 | 137 ms, 9 of 14 | 320 ms, 5 of 10 |
| 38,000, for 36 s | 672 ms, 6 of 15 | 263 ms, 6 of 14 | 135 ms, 11 of 14 | 199 ms, 8 of 14 | 5,500 ms, 0 of 10 |

A node was away for 8 or 12 s, or 2 s if it was wiped. One node's fault does not stand out from the runs without one. A zone's does, and the cause is
plain in each node's figures: with two voters left, every commit waits for the slower. Nodes 5 and 9, with under 10% stolen, went from 15 ms
to 340 and 510 ms an entry, while nodes 0 and 4, taken to be their last partners, had half their time stolen. Most others stayed under 100 ms.
A remedy would move a part of such a node's uploads to another triple. The detour moves all or none, and since [long links](../decisions/long-links.md) it
does not begin while a queue moves. Nothing was changed for this.

## The table a third time

These are from the [runs at full size](full-size.md), on slower machines (Zen 3, without IFMA), after the changes for overload. So compare the shapes, and not the rates.

| | The second time | The third |
|---|---|---|
| **20,000 pings a second:** CPU a report, Leader / Helper | 390 / 88 µs | 422 / 159 µs, with a zone cut off for half of the run |
| Collecting 800 slices | 5.8 s | 5.8 s |
| **As many pings as it takes:** stored, and summed meanwhile | 83,000 and 44,000 a second | 60,000 and **62,000.** The fleets could make no more. |
| **A drain** under 60,000 a second | 64 million in 56 s, to 48 Helper cores | 104 million in 480 s, to 12 |
| **A region cut off for 50 s:** stored, and summed meanwhile | 20,000, and 11,000 to 16,000 | 20,000, and **20,000** |
| Collecting across regions | 16 s | 14 s |
| **A zone killed** at 20,000 a second: the other nodes' median p99 | 320 ms | 133 ms |
| **28,000 pings a second on 3 + 3 nodes:** stored a second | 11,100, and 1,260 in the worst 20 s | 14,600, and 11,200. With three times the connections, [it collapsed](full-size.md#overload). |

Drains and overload of pings on 3 + 3 nodes were [measured again](draining-pings.md), before and after the changes that followed 0.8.0.

## Repeating it

The scripts are in `tools/phases`, and need only Python. Each explains itself.

| Step | Command |
|---|---|
| On each machine | `sample.py --interface eth0 --disk vda --pid-file node.pid --metrics URL > NAME.samples` |
| On each client | `splitsum fleet --dir local.json --at TIME --rate R --seconds 60 --uneven --invalid 0.01 --repeated 0.01 --json > NAME.fleet` |
| In the middle of the run | `perf record -a -g -e cpu-clock -F 199 -- sleep 5`, and after it `perf script -F comm,pid,ip,sym \| stacks.py PID` |
| Check the totals | `splitsum collect TASK --at TIME --json > collected`, and `totals.py collected *.fleet` |
| For each phase | `tabulate.py leader-*.samples --start T --counter reports_stored_total`, or `reports_aggregated_total` |
