# A recovery stops tasks with a batch size

Only a report's ID keeps it out of a second batch that the Leader selects. In the simulator, a Helper's shard was recovered from a
replica that lacked a released batch's IDs. A Leader then sent four of those five reports again, and the Helper released them. The
difference between the two totals is one measurement. A Leader's shard, or a lane that forgets a finished job, allows the same
if the Helper lies.

| Option | Why or why not |
|---|---|
| Find out whether anything was lost, by counting IDs or keeping marks in control | Not built. A lying Leader can pad the counts, and `recover --all` can lose the marks too. |
| Treat each recovery as a restore | Not built. Several recoveries that the manual advises lose nothing, and would then lose the backlog and a day of uploads. |
| Stop such tasks until the operator chooses | Built, with the alarm and the command that old copies of the disks already had. |

A group's term shows how often it has been recovered, and its new leader tells control. But the group serves before that, so each
release of such a batch also asks every lane and shard. With a node that hangs, this adds a second to the batch.

We guessed that telling the Leader of a Helper's loss would need nothing new. But a Leader asks about a task without an agreement
only when a digest changes, and lost buckets were not in that.

About 230 lines of the product were added, and 50 deleted.
