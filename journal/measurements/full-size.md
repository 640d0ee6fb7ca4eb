# At full size

**The questions for many machines.** One shared machine with 45 GB of free disk cannot answer these:

1. Does a cluster take 60,000 reports a second for an hour, through faults and a backlog of 100 million, with exact totals?
   The backlog's three copies are 530 GB, which is 30 of these disks.
2. Does it remember two billion IDs that came as real uploads, through faults? Their copies are 174 GB at each operator.
3. Do 15 nodes of 8 cores take a million values a second as pings through a zone's loss, and a region's? What does a fault cost the other nodes at 80% of capacity?
4. Do 8 cores take 60,000 browsers a second for five minutes? That needs one machine of 32 cores that runs nothing else.

**The first three: yes, and every total was exact.** Latency misses its aim near capacity, and one kind of overload collapses a cluster. **The fourth: no.** They took 25,000, and failed at 40,000.

## Method

A model made these runs, once each. But for the browsers', the machines were virtual AMD EPYC (Zen 3, **without IFMA**), with 4 GB of memory a core and 25 GB of free
disk, in three zones. Their network is a tunnel through their own cores. The hosts stole 2 to 15% of the time on average, and up to half of one machine's.
All settings were the defaults, and there was no balancer. The [scripts](where-the-time-goes.md#repeating-it) are those of the earlier table.

Unless a run is at saturation, 1% of its reports were invalid and 1% were sent twice. The fleets send an upload again until it has an outcome.
Each total was then compared with the sum of the valid reports that the fleets were told had been accepted.
A kill is `SIGKILL`. A wipe also deletes the data and the boot markers, and leaves the witness. **No machine lost power.**

## An hour at the peak, with a backlog of 100 million

At 5f72c201, the Leader had 30 nodes of 2 cores, for their disks, and the Helper 6. Four fleets sent 60,000 a second over HTTP/2, two
Histogram(32) for each SumVec(8). Of those, 5% were late, over two days.

| Minute | Fault |
|---|---|
| 2 to 7 | One node is killed, one paused and one wiped, at each operator |
| 8 to 37 | **The whole Helper is down** |
| 15, 25 and 32 | A Leader node is wiped, a Leader zone is killed for 60 s, and a node is paused |
| 37 and 40 | In the drain, a Leader node is killed, and then a zone of both operators is cut off for 60 s |
| 50 | A zone of both operators is wiped |
| 55 | All 36 nodes are killed for 5 s |

| | |
|---|---|
| Uploads | All 216,000,540 were accepted, and 99.8% at the first try |
| Totals | **Exact:** 213,841,133 reports, collected in 2 s |
| An upload's p50 and p99, with the faults | 31 to 37 ms, and 209 to 358 ms. One fleet, which itself fell behind, had 2.3 s. |
| The backlog | 104.4 million reports: 151 GB, and 477 GB on disk |
| Its drain | 480 s, summing 256,000 to 311,000 a second. The Helper's 12 cores were the limit, and the Leader's were under half busy. |
| The largest Leader node | 267 MB with the whole backlog, and 583 MB in the drain |
| After all were killed | Uploads were stored again 5 to 10 s after the start |

**Unexplained: the Helper's memory.** After the drain its nodes grew by about 1 MB a second, to 991 MB. Restarted, with the same IDs, they had
400 MB, and grew a fifth as fast. That is within the [sizing rule](../../docs/reference/sizing.md), but the run did not show where it stops.

## Two billion IDs

At 5f72c201, each operator had 24 nodes of 2 cores and the default 16 shards. Eight fleets sent Count reports to two tasks, in bulk, at 850,000 a second
for 40 minutes. All were dated in one hour, which was collected last, so no ID could be forgotten. The [earlier five billion](separate-machines.md#five-billion-ids) were preloaded, and these were uploaded.

One node was killed, one paused and one wiped, at each operator. A zone of both was killed for 60 s, and at 1.4 billion another was wiped.

| | |
|---|---|
| Uploads | All 2,051,123,009 were accepted, and 99.5% at the first try |
| Totals | **Exact:** 2,030,606,501 reports, collected in 1 s |
| Replays | 100,000 reports from before the load were sent again after it. The Leader's ledger has exactly those as duplicates. So none reached the Helper. |
| The rate | It held to the end. The Leader's cores were about 65% busy at the start, and 70% at the end. |
| A node's disk, with 254 million IDs | 6.9 GB at the Helper and 7.6 at the Leader, and at most 9 |
| A node's memory | 0.9 to 1.3 GB at the Helper, and 1.0 to 2.0 at the Leader. **The sizing rule gives 1.7,** which two Leader nodes passed. |

**A false alarm.** The first try of the replay was counted twice. Its ticket had been cut back to a line that said that nothing had been sent, so `upload` rightly chose new IDs.

## Pings

The Leader had 15 nodes of 8 cores and the Helper 6, with 12 fleets on kept connections. The load is [the earlier table's](where-the-time-goes.md#method): 800 uneven slices.
Three builds ran. *Before* had the [reading of parts](../decisions/reading-parts.md), as in 76523d31. *The trial* was the same binary, with the [changes for overload](../decisions/sweeps-under-overload.md) switched on that then landed as cb9dfd27.
**Every total on these 15 nodes was exact.**

| Offered 90,000 a second for 40 s | Before | The trial | cb9dfd27 |
|---|--:|--:|--:|
| Stored a second | 56,000 | 58,000 | 60,000 |
| Summed a second meanwhile | 47,000 | 61,000 | 62,000 |
| The backlog | Grows to 690,000 | Falls from 420,000 | Falls from 400,000 |
| The last is summed, after the last upload | Over 16 s | 5 s | 5 s |
| CPU a ping, Leader / Helper | 394 / 144 µs | 395 / 147 µs | 389 / 142 µs |
| Collecting 800 slices | 6.2 s | 6.5 s | 6.3 s |

So summing now keeps up. **60,000 is a floor for the cluster's capacity:** the fleets' cores were 95% busy and the Leader's 40%, though its slowest machines were saturated.
Almost nothing is summed in a load's first 7 s, or its first 17 at 20,000 a second. That is where the standing backlog comes from.

| 20,000 a second, or a million values | Stored and summed meanwhile | An entry takes | The other nodes' median p99 |
|---|---|--:|--:|
| A zone cut off for 60 s, at cb9dfd27 | 20,000 a second | 21 to 42 ms | 160 ms, and at worst 334 |
| The same in the trial | 20,000 | 22 to 50 ms | 117 ms, and at worst 578 |
| Three regions, 30, 50 and 70 ms apart, with the middle one cut off for 50 s, in the trial | 20,000, with a steady backlog of 230,000 | 200 to 470 ms | 2.1 s |

These percentiles are one fleet's. In each run about 3% of first tries waited 10 s for a node that was cut off. Summing across regions had been 11,000 to 16,000.

### Faults near capacity

The rate was 45,000 a second, which is 75 to 80% of the above, for 36 s. The aim is that the other nodes' p99 stays under 250 ms.
Each cell has the median of their p99s, and how many of them met it. A node was away for 12, 8 or 2 s, and a zone for 16.

| | No fault | One killed | One paused | One wiped | A zone killed |
|---|---|---|---|---|---|
| The trial | 195 ms, 10 of 15 | 144 ms, 12 of 14 | 117 ms, 12 of 14 | 101 ms, 14 of 14 | 918 ms, 0 of 10 |
| cb9dfd27, half an hour later | 137 ms, 11 of 15 | 154 ms, 9 of 14 | 296 ms, 6 of 14 | 443 ms, 3 of 14 | 591 ms, 0 of 10 |

**The aim is missed.** With no fault, four or five nodes miss it already. In the second row up to three machines at a time lost a third to a half of their time, and the worst nodes' p99 was over 10 s.
So these runs cannot tell the builds apart, or show one node's fault beside that noise. A zone's loss does stand out, for two reasons:

- With two voters left, a slow machine holds up its partner. Even at 20,000 a second, a node with 1% stolen waited 1.2 s for an entry, while the one taken to be its partner had 56%. The median p99 was then 133 ms, and 7 of 10 met the aim.
  Nothing moves a part of such a pair's uploads to the other nodes, which had cores to spare.
- The return costs more than the loss. In the trial an entry took 60 to 190 ms while the zone was away, and 270 to 340 ms while it caught up. And 29,000 uploads got 503 as its nodes started.

## Overload

At cb9dfd27, 3 + 3 nodes of 8 cores took 15,000 pings a second in a run of 30 s, and about 16,000 when no time was stolen. They were then offered 28,000 a second for 5 minutes,
on 6,000 connections, as in [the earlier runs](where-the-time-goes.md#pushing-further). The excess waited in the fleets, which went on sending for 108 s more.

| | Before, on faster machines | Now |
|---|---|---|
| Stored a second, over the 5 minutes | 11,100, or about 70% of the capacity | **14,600, or 91 to 97%** |
| In the worst 20 s | 1,260 | 11,200, with 14% stolen |
| The oldest report | 350 s | 47 s, and 70 at the end |
| The disks | Full after 80 s | 13.6 GB of 24 free, and 8.7 at the end. No upload got 503. |
| A collection meanwhile | 706 of 800 batches in 60 s | All in 11 s |
| Totals | Not checked | Exact, for the 6,031,077 that were accepted |

Summing still trails by up to 2,700 a second, so **a longer overload would fill these disks.** The backlog was gone about 35 s after the last upload.

**Too many connections collapse a small cluster.** Just before, the same nodes got 20,000 pings a second for 36 s, on 18,000 connections. That many bodies are more than
`requests_memory_mb` holds, so the nodes answered 503, but only after they had read each body. The fleets backed off, but sent each refused ping again, about every 8 s for two minutes.
That grew to 60,000 refusals a second, and 421 MB/s into each node, which is the most that these links were seen to carry. Replication shares the link.
Entries took over 10 s, and **nothing was acknowledged for 100 s.** Only a sixth of the pings were ever accepted. The cluster recovered in the 4 s after the fleets gave up.
They never learnt 587,886 outcomes, so no exact total is known. Each slice's count lay within those unknowns, and was no less than its accepted pings.
That the full link is what starved replication is inferred: cores were half idle, and disks 7% busy. A remedy would refuse before the body is read, or stop reading. It has not been built.

## Browsers on 8 cores

**Missed.** `splitsum bench --mode browser --dap 9` gave 3 + 3 nodes 8 cores, on machines of 32 that did nothing else. The aim is for a processor with IFMA, and only the third machine had it.
When an upload fails, the benchmark gives no figures and checks no total. So the rates that those runs really reached are not known.

| Machine and build | Offered a second | Reset or timed out | The nodes' cores: busy, and stolen |
|---|---|--:|---|
| Zen 3, 5f72c201 | 60,000 for 20 s | 8,488 | Not sampled |
| | 36,000 for 120 s | 1,972 | Not sampled |
| Another Zen 3, cb9dfd27 | 30,000 for 300 s | 150,034 | Not sampled |
| Zen 4 with IFMA, cb9dfd27 | 60,000 for 300 s | 400,191 | 84% and 6% |
| | The same, with `narrow_handshake` | 372,404 | 83% and 8% |
| | 40,000 for 300 s | 320,883 | 84% and 6% |
| | **25,000 for 300 s** | **None** | 52% and 3% |

The last run was exact. Its p99 was 102 ms above the network's delay, against an aim of 100, and its largest node had 238 MB.
**CPU is what stands in the way:** a report cost 165 µs, 149 of them at the Leader, and 60,000 a second allow 133. That would suggest 45,000 a second, but the cores were already full
at 40,000, so a report costs more there. Why was not measured. The host took up to 45% of the fleet's cores, which may have made its arrivals uneven.
