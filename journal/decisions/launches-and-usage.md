# Launching many tasks, and adding up their usage

**Problem.** Launching 100,000 tasks took 231 to 571 s, and `partner usage` among them 51 s. `tools/tasks/bench.py` measures both.

## Launching

A task's ID is stretched by 4,096 rounds of PBKDF2. Each operator derived it for the trial and again for the launch, and on 8 cores
shared by six nodes each node does that on one thread. So four hashes a task, in series, were nearly all of the time.

| Option | Verdict |
|---|---|
| A new kind of ID with a longer hash and no stretching | No client of 0.7.0 would check it, both operators would have to agree on it, and a relaunch after a restore would have to know which kind a task had. Not built. |
| Several calls at once | A Helper takes one launch of a partner at a time, so that none gets more than its share. Not built. |
| **Hash many IDs in vector lanes** | Chosen. HPKE's HMAC already runs there, so it is 70 lines, and no ID changes. |
| **Keep the trial's IDs for the launch** | Chosen at the Leader, where a command keeps to one node. |
| **Derive none in a Helper's trial** | Chosen. That only asks whether the ID is taken, and it cannot be if no ID begins with its salt, which is cheap. |

The nodes' CPU for 100,000 tasks, in single runs on a Xeon with IFMA whose load was over 100:

| Seconds | The Leader's node | The Helper's three |
|---|--:|--:|
| Before, near the end of the launch | 176 | 208 |
| Lanes, and both operators keep their trials' IDs | 42 | 67 |

In the second run a trial's hashes took about 18 s, so keeping them saved the Leader that much, and the lanes the rest.
**The wrong guess** was that keeping IDs would help the Helper too. Its nodes take requests in turn, so a launch seldom came to the node
that had tried it. That led to the last option.

## Usage

It made 500 calls of 200 tasks. For each task, each of 16 shards read and decrypted every volume's tree from its root, up to three
times. A volume now remembers the path of its last read, and a later key goes on from there. A call is about 2,000 tasks.

The first version also served a repeated read from that path. The test of damaged rows caught it: after a failure, the next entry
reads again to learn whether the fault lasts.

## Figures

All are of one machine whose load was 80 to 400, so only large differences mean anything. No alternating runs on a quiet machine
were made.

| Among 100,000 tasks | Before | After |
|---|--:|--:|
| Launching them, without the last option | 873 s | 265 s, for about 125 s of CPU in all |
| `partner usage` at the Leader, with 62,000 batches | 51.5 s | 6.3 and 5.3 s, for 1.9 and 1.8 s of CPU |
| The same at the Helper | 64.1 s | 6.7 and 5.6 s, for 4.2 and 4.7 s of CPU |

Both builds gave the same usage. The two changes to it were not timed apart.

**What stands in the way.** A launch still has two hashes a task in series, at 0.18 ms each with IFMA's 16 lanes. That is 36 s for 100,000
tasks on one thread a node. A processor with only AVX2 was not measured. Usage still asks each of 16 shards about every task, though
most hold nothing of it.

## Against 0.7.0

Three alternating runs with 10,000 tasks, on 8 cores of a quiet AMD EPYC without IFMA. The figures cover every change between the two builds.

| | 0.7.0 | 83744ab2 |
|---|---|---|
| The launch, s | 38.6, 39.4, 39.9 | 13.4, 14.4, 13.6 |
| The nodes' CPU for it, s | 40, 40, 41 | 11, 12, 12 |
| **The largest node after it, MB** | 122, 119, 120 | **138, 142, 143** |
| `partner usage` at the Leader, s | 5.15, 5.23, 5.19 | 0.56, 0.56, 0.57 |

Usage takes about 0.1 s a call in both builds, mostly waiting, so its gain is probably the larger page alone. Ten times the tasks would then miss both
targets, at about 140 s and 5 s. By reading, `bench.py rounds` cannot parse what `fleet --collect --json` prints. It has never been run.

## The pause between two reads of control

**The 0.1 s of each call was no work, and no round trip.** A node reads control's metadata at most ten times a second, so that strangers cannot
flood it, and every admin call begins with such a read. A Helper's launch had two more. A profile showed only 1 to 2 s of CPU in 5.2 s of usage.

| Option | Verdict |
|---|---|
| A page of 20,000 tasks, read in parts side by side | Written on the wrong guess that groups were slow to confirm their leaders, and never run. It would have hidden the pause. |
| No pause for any call with a known token | Not built. A script that polls `status` would then read control without rest. |
| **No pause for usage and launches, with a known token** | Chosen. |
| The Leader's trial derives no ID, and its launch does so while the Helper does | Not built. It would save one of the two hashes' time, but a trial must still give IDs for files that exist. |

Three alternating runs with 30,000 tasks, on 8 cores of an AMD EPYC without IFMA. Half were disturbed by their host. The second build also
[shares memory](memory-of-many-tasks.md).

| Seconds | af4be0d8 | Without the pause |
|---|---|---|
| `partner usage` at the Leader | 1.57, 1.64, 1.60 | 0.37, 0.53, 0.59 |
| At the Helper | 1.58, 1.57, 1.65 | 0.43, 0.44, 0.56 |
| The launch | 35.9, 35.9, 49.8 | 33.2, 29.1, 42.1 |
| The nodes' CPU for it | 33, 36, 49 | 37, 34, 48 |

At that rate, usage among 100,000 tasks takes 1.2 to 2.0 s, which was not run. **The launch shows no clear gain,** and would take about 100 s. Its
time is now about its CPU time, since each step waits for the one before. On a busy Xeon, the Leader's node alone computed for 29 s in the trial of 100,000
tasks, 87% of it hashing. The Helper repeats those hashes afterwards.
