# Keeping a full disk where it is

## The problem
0.2.0 stopped uploads at the reserve, and let every other writer use it. A full Leader under load went on filling until it could not
drain. Three writers were found by running it: 32 checkpoints of a large state (1.1 GB in 40 s), counts of refusals (1.3 GB a day), and
retries of early reports. Reading the code gave three more: resends of failing jobs, jobs made during an outage, and the watermark.

Separately, 30 stuck reports kept 379 MB of finished ones on a disk with 400 MB of room, since relocation waited for 256 MB a lane.

## Checkpoints
| Option | Verdict |
|---|---|
| Fewer checkpoints, such as four | A long backlog is then freed in thirds, and the reserve must hold a third of its outcomes. |
| Only the snapshot and the newest | The newest is replaced before the drain passes it, so under load the log is never freed. |
| Those two, the one after the snapshot, and any that follows eight times its size of log (chosen) | Spares are at most an eighth of the log, whatever the state. |

Since spares are now bounded by size, their number could rise from 32 to 128. That matters for wide, late reports, whose outcomes can be
as large as they are. The reserve holds eight times the state besides. Those factors are by calculation: no drain of hundreds of gigabytes
was run.

## Entries that finish nothing
The first idea was a level inside the reserve, below which resends are refused. But a drain begins with resends, so failing jobs would use
up the allowance and then lock the drain out. A ration in time cannot run out. Every send but a job's first follows a `Resend`, and every
other entry of a failing job follows a send, so rationing that one command bounds them all. In the simulator, a job that is always refused
is resent at most six times in the third ten minutes, where the usual pace is once in ten seconds.

Counts of refusals could go to control, whose log no backlog keeps. That needs a new command, and puts every node's writes on one group.
They wait in memory instead. The price is that a node that restarts while the cluster is full loses its counts.

Commands are tags, not an enum, so the compiler cannot check that each states its purpose. A test offers every tag to a lane and a shard
instead. It failed within minutes of being written, when the switch to format 3 got a new first byte: a full lane would have refused it.

## Relocation
A lane's slack is now an eighth of the room that is left, so no threshold says when room is short. It counts the log's real size too, or a
few stuck reports would keep any amount of refusal counts. Each pending report is allowed 16 KB of that, since lone reports are padded again
when they move, and would otherwise move for ever.

## Measured
`tests/full_disks/reserve.rs`, with sums for 144 hours of a Histogram(10,000), on a busy machine. The figures are the space lost by each
Leader node.

| | Before | After |
|---|--:|--:|
| Helper away, 15 s at 3,000/s | 210 MB | none |
| Helper away, 300 s and 9.3 million refused uploads | | 61 KB |
| Helper's clock 25 minutes behind, 300 s and 11.6 million | | at most 90 KB |
| 30 stuck reports, and twice the disk's room in other uploads | uploads stop | uploads go on |

The long run asked for 60,000 uploads a second, and its fleet reached 31,000 and 39,000. The Helper's disks lost nothing, and the 1.2 million
accepted reports then drained to exact totals. The kilobytes that remain fit one block in each shard's log, which its next checkpoint frees.

The test later caught a writer that was added after it: [zeros written ahead](cheaper-syncs.md) took 512 KB at once. A disk at its reserve
now writes none.

## The long hold at 60,000 a second

On the final code, with 18 million uploads refused in each five minutes, the Helper's absence cost nothing but the
watermark's 12 KB a minute. With its clock behind, the Leader's disks lost 1.7 MB in one run and 1.5 MB in another, and the
test failed. The loss came in steps, at most once a minute, each a pair of entries in a lane. The Helper's clock runs, so it
kept reaching jobs of late reports, which were then finished. The test had assumed that nothing could drain.

A first replacement allowed 1 KB for each finished report. A reader, another model, refused it, since that allowance could hide
the very growth that the test looks for. The test now keeps its old limit, and counts only the time in which the backlog stood still.
It then passed. With the clock behind, 14 of 74 steps drained, no disk lost space in the other 60, and 1.4 million reports ended in
exact totals.

A second reader found what that left open: nothing bounded the space lost in the steps that were left out, and a step in which the
backlog *grew* was left out too. Now the backlog may never grow, may not shrink while the Helper is away, and the steps in which it
shrinks may take only the drained reports' own bytes, and 128 KB each for the blocks that their entries are padded to.

## A paused task beside a busy one
With 400 MB of room, 152 MB of a paused task's reports kept 355 MB of log, and the busy task stored nothing. The rule was that a move
must free more than it copies. That is the right price while there is room. But at the reserve the alternative is to refuse every upload,
so pending reports could use only half of the disk.

This is the cleaning cost of any log-structured store: with a share *u* of the room pending, freeing one byte copies *u*/(1 - *u*).

| Option | Verdict |
|---|---|
| Copy whenever anything is finished | The cost has no bound as *u* nears 1, and a nearly plain backlog would be copied for ever. |
| Move only what has stood still, so that a drain is left alone | Not built. A task whose Helper is merely slow would fill the disk in the same way. |
| Copy up to 16 bytes to free one, and less the more room there is (chosen) | One changed threshold. Others go on until *u* is about 0.9. |

The least that is worth freeing rose from 2 MB to 8, since the log is freed in segments of 16 MB. In the new test, a paused task holds six
tenths of the room. Before, the other tasks' uploads stopped for good. Now they store as much again as the whole room, and the totals are exact.

That test passed on a busy machine, and then failed every time on a quiet one. There a burst of moves copied 50 MB between two checkpoints. The log is deleted
only up to a checkpoint, so each lane kept 25 MB that the rule for moving could not see, and nothing was ever worth moving again. Counting those bytes would have
moved a plain backlog for ever. Instead, checkpoints lie closer together [while room is short](../../docs/internals/replication.md).

## Finer points, as of format 6

A full Leader stays where it is, however long the outage lasts and whatever clients send:

- Counts of refused uploads wait in each node's memory. The metrics show them at once, and the ledger when there is
  room. A node that is restarted meanwhile loses its counts.
- No job is made until the Helper answers a test job. If it then fails real ones, a task's jobs are resent ever more
  slowly, down to one in ten minutes, until one finishes.
- Elections, seals, expiries and the operator's commands go on.

A task that is paused, or whose Helper alone is away, stops no other while its reports fit. They are copied to the end of
the log, so that the finished reports between them can be deleted. The less room is left, the more often that happens, up
to 16 bytes copied for each that is freed. Uploads stop once pending reports take about nine tenths of the room.

| Level of free space | On a 500 GB disk with 400 GB of log and 100 MB of state | Below that level |
|---|--:|---|
| The reserve: the full level, plus `disk_reserve_mb`, a twentieth of the logs, six times the state and control's stored results | 23 GB | The disk no longer counts towards a lane's two. `disk_low` is raised. |
| Full: 1% of the disk (from 16 MB to 1 GB), plus twice the state and control's stored results | 1.2 GB | The node is out of service, and hands over its groups. Two such disks in a triple make a Helper answer jobs with 503. |
| Half of that 1% | 512 MB | The node stores no more reports. It skips them with a snapshot once the others have finished them. |
| An eighth of that 1% | 128 MB | The node takes no entries at all. |

A disk that is smaller than the other two of its triple fills first, and its node is out of service until the backlog
has drained. If two disks of a triple are below the last level, because something else filled them, free some space on
one.

Each answer to a heartbeat says how much [room](../../docs/guides/operation.md#full-disks) the node's disk has. A leader keeps no log for
a follower that is full, since only a snapshot can free that disk.

Every node reserves room for a replica of control, whose size control's leader tells it with each poll. A node with little
room that is given a place in control takes no other group until it votes there, or for two minutes.

If both followers are too full to take the end of the leader's log, nothing after it can commit either. The leader then
steps aside for 5 s, and the followers elect one of themselves, which cuts off those uncommitted entries.
