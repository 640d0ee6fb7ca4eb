# Seeing lost reports

In 0.1.0 a node could answer every upload with 503, or a Helper reject every report, while `status` said healthy. Refused
uploads were one counter in memory, with no task, bucket or reason.

## Where refusals are counted
A refused upload is in no log entry, so something must write it. Only the first option below was built. The others were
ruled out on paper.

| Option | Why, or why not |
|---|---|
| Each node sends a lane a numbered batch every second | Chosen. A node that refuses nothing writes nothing, and one that refuses 60,000 a second writes one small entry. |
| Counts ride in the next entry of uploads | When everything is refused there is no next entry. An entry may also go to two lanes, which would count twice. |
| Control holds them | Every node would write to the one group that does not grow with the cluster. |

A batch whose outcome is unknown goes to the same lane again, and the lane keeps each sender's last number. The first
idea was one number for each node. That fails across a restart: a late repeat from the old process, arriving after the
new process's first batch, looks new. So a sender is one run of a process. That list would grow with every restart, so
a batch carries control's watermark, and a lane forgets a sender exactly when it would refuse all its batches as too old.

Clients choose their timestamps, so a refusal cannot always have its own row. Folding everything outside the admitted
range into the bucket of arrival would hide the commonest real case, a clock that is a little wrong. So the range is widened by
1,000 buckets back and 24 ahead. It is short ahead because the status page shows the last 500 rows.

## When to raise an alarm
A window of fixed length cannot serve both a task with 60,000 reports a second and one with two an hour. The window is therefore
10 seconds or 20 reports, whichever is more. A fixed time to end the alarm fails in the same way: 30 seconds would hide a quiet
task's trouble nearly all day, and hours would hold up a rolling restart after one burst. So it ends after five of the
usual gaps between losses.

Each node judges what it has seen. Judging from the ledger would be exact and cluster-wide, but would read every bucket of
every task from every group, again and again, and could not work while a group is down.

Uploads to a task that has ended raise nothing. Clients go on sending for months, and the cluster would never be healthy.

## A log that nobody reads
`tracing-appender` supplies the bounded queue. Its source shows two gaps. When the queue is full, dropping its guard prints
to standard output, which under systemd or Docker can be the same full pipe, so the guard is dropped on a thread that
nobody waits long for. And it does not count lines whose write fails, so the writer under it does.

## Finer points, as of format 6

Each node judges the last 10 seconds of what it has handled or, for a quiet task, its last 20 reports in up to 30 hours.
It takes at least five losses to raise an alarm. Uploads that cannot be decoded may be anybody's junk, so they count toward
those five only once there are 20 to judge. The alarm ends when their share falls, or when they stop: for 10
seconds if they are 503s, and otherwise for five times the usual gap between them, from 30 seconds to 6 hours.

A refusal counts in the bucket of its report's timestamp. So that clients cannot create rows without end, it counts in
the bucket in which it arrived if that timestamp is far outside those that the task admits, or was never read. A request
for an unknown task is in no ledger, but in the metrics as `wrong_protocol`. Nor is a connection that was turned away in any ledger.

A node writes a final refusal before it replies, unless that fails or takes over a second. It writes its other counts
every second, and when it is told to stop. A crash loses those that it had not yet written, and
none is ever counted twice. `ledger` warns on standard error if a node has crashed, is silent or cannot write its
counts.

The page only reads, but the token is the full admin credential. It stays in the page's memory, and the node passes it
on to the other members' admin addresses to ask them. Each node keeps its own samples in memory, so the charts leave out
a node that is down, and lose its past when it restarts. The page loads nothing from elsewhere.
