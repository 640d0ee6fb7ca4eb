# Tasks as a table

**Problem.** All tasks were one value, which every node fetched and rebuilt after every seal. At 6,000 tasks a batch cost 47 ms
and 616 KB, and a round took two minutes.

The figures below are single runs of 3 + 3 nodes with 100,000 tasks. The nodes and the fleet shared 8 cores of a machine whose load
was about 50 on 32 cores, so only large differences mean anything.

## The design

- **A persistent map** (`imbl`) with a revision on each row. A request still sees one version of the metadata, a checkpoint
  freezes it at once, and any loop finds what has changed by comparing two clones. Its methods are those of the map that it replaced.
- **Every node holds every record.** Fetching a task on demand would save about 500 MB, but would put control on the path of
  a first upload, and let unknown IDs load it. That was not built.
- **A checksum ends each feed.** Revisions alone fail after `recover`: until its new era begins, control gives out again the numbers
  of changes that it has lost.
- **Expiry is swept,** a sixtieth of the tasks each minute. Deriving it from the watermark would visit none, but lanes would
  then need each task's settings, and a batch that the Helper may have released must hold expiry back.

## The round

| 25,000 batches, 4,000 awaited at a time | Result |
|---|---|
| The feed, and one `Close` for many tasks | Stopped after about 90 s, with 5,980 done |
| Also 512 batches sealing at once, not 32 | Stopped after about 230 s, with 7,148 done |
| Also bundles of requests, and rarer listings of a lane's work | All in 71 s, about 20 of them for the backlog |

The wrong guess was that the limit of 32 was the bottleneck. It would have been next, but the profile was Raft's cost for each
read, and its waking of thousands of waiters. Bundles lie under `Core::read` and `propose`, so no rule of collection had to be
argued again. They begin only beyond 32 requests under way. The last row's two changes were not timed apart.

## What is left

- One thread of control's leader limits the round to about 580 batches a second. Its profile is flat.
- With uneven load over all tasks, a report cost 830 and 980 µs, against 99 and 105 with one task, and the nodes took only a
  quarter of the 20,000 a second. Nearly every report of a quiet task is a job, a lane lists all tasks that have work, and a new cluster's
  trial of keys is batched only within a task. That needs requests which carry many tasks' jobs.
- Launching 1,000 tasks raised other uploads' p99 to about 110 ms in each of three runs, from 33, 59 and 150. Counting a partner's tasks
  visits them all.

It added about 1,900 lines to the product, unit tests among them, and deleted about 300.
