# Jobs that span buckets

**Problem.** A job held one bucket, and each bucket had a queue whose runs were read by reading whole entries. Late reports are
spread over 160 hourly buckets, so each of those queues was sparse: its runs broke at every gap of 16 entries, its jobs held a
handful of reports, and every one of them read entries that the others read too. A lane listed 512 runs at a time, each
lingered from when it was first listed, and finding the oldest needed entry visited every queue after each command.

**Options.** These were compared by arithmetic, and only the last was built.

| Option | Why not |
|---|---|
| Keep a queue for each bucket, and let a job take runs from many | It makes full jobs, but nearly every late report is still a run of the state. Five million would take over 500 MB. |
| One queue for each task | No bucket could drain first, and the hour that a collector waits for is the usual case. |
| The uploading node marks sections as late, in a new upload command | Two upload commands for good, and the node that receives an upload would have to know its lane's format. |
| A late run lists how many reports it has of each bucket | Urgency and expiry would be exact. But with five-minute buckets that is a row for nearly every report again, in every listing. |
| **The newest bucket has a queue, all earlier ones share one, and a job takes runs from any** | A late run knows only the span of its buckets, so it may be drained early for a bucket that it does not hold. |

The upload command and the log did not change. The lane decides what is late as it applies an entry, from the newest bucket that it
has seen, so it needs neither a clock nor the task's time precision. A run carries a filter that picks its sections out of its
entries: one bucket, or everything before a bucket except what was held or refused. A run grows only while its filter stays the
same, so an early sight of a run stays true, as before.

A released run is a run with the first kind of filter, and a released job is a job whose runs share one. So the lane converts the
released requests and handles them with the same code, and the driver converts the other way at format 1. The queues that a lane
has when it switches need no migration: their runs join mixed jobs like any others.

**Measured.** 3 + 3 local nodes on a virtual Zen 5 that other builds kept overloaded, 5,000 punctual reports a second and 3,000
spread over six days, with the Helper stopped for 45 s. The uploads went on. The new nodes were a test build, not a release build.

| Nodes | Backlog | Until it was below 10,000 | Reports a job | Uploads accepted at the first try |
|---|--:|--:|--:|--:|
| 0.1.0 | 388,000 | over 69 s, and only once the uploads had stopped | 103 | 86% |
| Now | 369,000 | 8 s | 1,408 | all |
| 0.1.0's backlog and open jobs, drained by the new build after an upgrade | 385,000 | 10 s | 970 | not comparable: every node was killed |

Each is one run, and every total was exact. The host's load was about twice as high in the run of 0.1.0.

Punctual traffic costs what it did, as far as this host can show. Side by side at about 8,000 reports a second, release builds took
135 µs a report before and 129 now, and the lane's own code was 0.3% of each profile. In turns at 30,000 offered, they took 96, 88
and 88 µs before, and 97, 97 and 92 now. The new build had other changes too.

**A wrong guess.** A mixed job lives until its last bucket expires, which can be a week after its first. That looked like a reason to
limit how far apart a job's reports may have arrived, so that no key is deleted under it. But a report joins a job only while its
claim can be won, so control can simply keep closed keys that much longer.

**Still open.** Each task reads whole entries, so a backlog of many tasks is still read once for each task that an entry holds. A
task's sections lie together in an entry, and a run already says which it needs. So the cure is in the log alone: reading part of
an entry, with a checksum for each part.

## Reports that were too early

**Problem.** With the Helper's clocks ten minutes back for 40 s, 119,242 acknowledged reports were rejected for good.

Both drafts let the Leader put such a report in a later job, and forbid it after any other error. The others would not be safe
either: anyone can upload a report under an unknown key, and retrying it would hold its batch open for eight days.

Putting the reports back in a queue would need their positions there, and new claims. Instead the entry that finishes a job opens
a successor over the same runs, which skips the finished positions as a job already skips lost claims.

A DAP-18 job is named by its body, so a successor with the same reports would get the stored verdict for ever.

| Way to differ | Fails when |
|---|---|
| Another order | The job has one report, or two and is retried twice. |
| Wait for a fresh report to join | None comes, as in the last job of a task. |
| A request extension | The Helper must refuse one that it does not know. |
| **A filler report with the job's random ID** | It does not. It costs about 100 bytes, and one rejection in the Helper's metrics. |

The filler's timestamp is the epoch. One from the far future would also stay out of the Helper's ledger, but the Helper keeps a
job's verdicts until its latest bucket expires.

**Measured.** A mock before a Helper of 0.1.0 called every report too early for 40 s, and kept its answer to each body. Of 180,000
acknowledged reports, a Leader of 0.1.0 lost 122,399. The new one lost none, and the Helper took 143 jobs with a filler.

A successor must be able to claim a report that its predecessor claimed but never counted: see [releasing claims](releasing-claims.md).
