# What a lane remembers about its queue

**Problem.** Reports stay in the Raft log until they finish, so the lane's state has to say where the pending ones are.
That state is in memory on three nodes and in every checkpoint. A backlog of 100 million reports must not show in either.

**Options.** These were compared by arithmetic, not built. An entry holds about 50 reports of one task at 60,000/s, and a
report is 1.25 KB.

| State | Items at 100 million | Memory on a node with three lanes | Checkpoint |
|---|---|---|---|
| A row for each report | 100 million | gigabytes | the same |
| A record for each entry and queue | 2 million | about 80 MB | about 16 MB, every few seconds |
| A cursor into the log | 1 | none | none |
| Runs: a first and last index, a count and a size, up to 1 MB | 125,000 | about 12 MB | about 4 MB |

A single cursor cannot serve an asked-for hour first, or let one task pass another that is stuck. Runs can, and their cost
is that reading one reads every entry between its ends. A run therefore stops at a gap of 16 foreign entries, which bounds
that waste and makes a sparse task cost one run for each entry instead.

**The trap.** A driver claims the IDs of a run while uploads keep extending it. So `CreateJob` names the run *as the driver saw
it*, and the state keeps the remainder. The first sketch let the newest run of a queue grow whenever it was small. If a
later run had just been taken into a job, the older one would grow across it and its reports would be sent twice. Only a
run that ends at the queue's last upload may grow.

**One bucket a job.** A job may span buckets in DAP, and our Helper takes such jobs. Our Leader never makes them. Sealing,
draining, expiry and priority then each look at one key, and a job's outcome is one sum. The price is a job for each
bucket that late reports trickle into: with 168 open hours and a linger of 2 s, at most 84 small jobs a second for each
task and lane.

**Claim, then record the job.** Recording first would save a step, since claims are repeatable. But they stop being repeatable when the
watermark passes: a claim that won becomes "too old", and the resent job would differ. So the claims' outcomes are recorded
in the job.

## Finer points, as of format 6

When a triple is dissolved, its groups move to the others. Its lanes become *dormant*: they get no more uploads, but
they finish their reports and answer for their sums, until a new triple takes them over.

An entry has one *section* for each task and bucket that it has reports for. The lane notes each section in one of that
task's queues:

| Queue | Takes |
|---|---|
| The newest bucket's | Punctual reports. When a later bucket begins, this queue is left to drain. |
| The late queue | Reports of every earlier bucket. |
| One for each due time | Reports dated in the near future. |

A job takes runs that follow one another in the log, from any of a task's queues, and its outcome has a sum for each
bucket. A job stops growing at 16 MiB of reports, so that its sums fit in one entry on both sides.
