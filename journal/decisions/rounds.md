# The hourly round in waves

## The problem

Each batch had its own conversation with every group. On 0.7.0, with 3 + 3 nodes on 8 cores, 31,000 batches took 69 s, at 6 ms of
CPU each. A batch cost 3.9 times as much on 24 Leader nodes as on three, and `collect --each` took 0.28 s a bucket. The profile was
flat. By the code, a batch cost about ten censuses of 17 intervals in every lane, a request to each lane and each of the Helper's
shards for its seal and again for its sums, and an HTTP request to the Helper.

**The limit.** A batch needs two HPKE seals, three requests from its collector, and six commands in control on three replicas. That
is an estimated 0.3 ms, or 4 s for 100,000 batches on 8 cores.

## Options

| Option | 10,000 batches, one run each | |
|---|---|---|
| As it was | 13.3 s, 3.87 ms a batch | |
| Bundle a node's requests from the second on, and space the bundles by 10 ms | 10.0 s, 2.71 ms | Taken in part |
| A second driver for the usual case, which takes 500 batches through each step | 6.5 s, 1.50 ms | It left every unusual batch to the old driver, so R11 to R14 had two implementations. |
| One shard for each task's sums at the Helper | 11.6 s, 3.09 ms | It needs a format version, and a first bucket for each task. |
| Polls that watch the node's cache | 12.2 s, 3.88 ms | No gain |
| **One driver, whose requests travel in waves** | Below | Chosen |

The first five rows are prototypes on a busy Xeon. With all of them, `collect --all` of 2,000 tasks had become slower, 7.4 s against
4.4. The likely cause is the fixed spacing: that command has 64 polls under way, and each waits for several bundles in a row.

## The design

A batch keeps its driver, with all the rare cases that this handles, but has no messages of its own.

- **A wave leaves when the one before it is back,** or after 100 ms, since that one may have gone to a node that hangs. So waves grow
  when nodes are busy, and a single request never waits for company. After a wave of several, the gap is 2 ms for each group that it
  goes to, and grows with the cluster.
- **A query for all lanes or shards waits once,** and not once for each. It uses the `Queries` of format 6, so a cluster that is half
  upgraded has waves too, and so has a Helper whose Leader is Janus.
- **Up to 500 shares go in one request,** once the Helper has made a remark that it takes those. It does so from format 8 on, when all
  its nodes can. The answer has only shares. A batch without one asks by itself, as it must at any other Helper, so refusals have one
  implementation, and a failed wave costs only time.
- **A watcher counts twice in a glance.** Counts only grow, so the looks between those decided nothing. It counts later intervals
  only if they have ended.
- **Collectors take turns at the lanes,** by their keys. In an earlier build with one queue, a lone collector waited 4.4 to 12.5 s.
- **`--each` asked ahead, and that was taken out** (c33bce79). It asked for 32 more buckets with each printed result, up to 256, each on its own
  connection. A model tester found that a stopped run left them closed and unprinted, and that `keep_results` then deleted them: 10 of 10 totals
  were lost. It also ran out of files, and starved a narrow link. Its figure below is of that build.
  [A second design](each-asks-ahead.md) was taken out too.

These were measured together. Only the prototypes above show what single parts gain.

## Figures

Each is **one run** of `splitsum bench --round --mode http2`, on 8 cores of an EPYC without IFMA. The first ran with nothing else in its
sandbox. The next two ran beside its launch, which kept other cores full, and the host withheld about a seventh of the CPU time. No run
was paired with 0.7.0. Every total in the finished rounds was exact.

| Load | The round | CPU a batch | Lone collector | Uploads' p99 |
|---|--:|--:|--:|--:|
| 101,500 tasks, 200 partners | at most 56 s | | | |
| 20,000 tasks | 23.9 s | 3.00 ms | 3.4 s | 377 ms, from 65 |
| The same on 24 Leader nodes | 27.7 s | 3.80 ms | 5.5 s | 141 ms, from 43 |

The first run reached its time limit before it printed its figures, so its time is that between two lines of progress. Its second
round, with the driving node killed, had run for 72 s by then. On a machine whose load was over 100, `--each` took 10.3 s for 720
buckets, and 10,000 batches cost 2.14 ms each, with the uploads beside them.

## What stood in the way

[Rounds on their own threads](rounds-on-their-own-threads.md) followed from this section, and has later figures.

**One thread.** `local up` gives each of six nodes on 8 cores a single async thread. During the round of 100,000, the driving node's
was 100% busy, and the other five nodes' were 30 to 47% busy. That thread runs every watcher and driver, seals the Leader's shares,
leads control and answers a third of the polls. It also carries that node's uploads, whose p99 therefore more than doubles. A node of 8
cores has four such threads, which `bench --node-cores 8` gives it. That has not been measured.

What is left is spread thin. On the Leader, X25519 is 7% of all samples, copies are 4%, and no other function has over 1.5%. The next
steps would be these:

1. Seal shares on the compute threads, without queueing behind jobs.
2. Do not compare a task with the partner again when only its closed buckets have changed.
3. Tell a Leader's shards only of collected buckets, since seals mean nothing to them.
4. Drive each task's batches from a home group, which alone ends the limit of one node. Until then a round cannot get faster with more
   nodes, and each lane hears of every batch twice.

A million tasks and 1,000 nodes have not been run.

## A wrong guess

In the rounds of 20,000, half of the results came only in the last second. That looked like a timeout of 20 s. But the benchmark's
polls take turns, so no result is fetched until every batch has been asked for, and the median says little.

## Against 0.7.0

Three alternating runs of `bench --round --mode http2 --cores 8 --many-tasks 10000`, with 3 + 3 nodes on 8 cores of a quiet AMD EPYC without
IFMA. The new build's fleet and collectors drove both, and every total was exact. The figures cover every change between the two builds.

| | 0.7.0 | 83744ab2 |
|---|---|---|
| The round, s | 9.9, 10.6, 13.3 | 5.5, 5.2, 5.6 |
| CPU a batch, ms | 3.23, 3.40, 4.22 | 1.17, 1.24, 1.42 |
| A lone collector's wait, s | 4.5, 4.5, 5.2 | 2.3, 2.5, 2.2 |
| **Uploads' p99 meanwhile, ms.** Before the round both had about 53. | 108, 136, 123 | **330, 297, 245** |

So the round takes half the time, and holds uploads up more while it lasts. 100,000 tasks were not paired.
