# The rules' rarer cases

The manual had grown by a sentence for each fix, to 54,590 words, and a reader could no longer tell a rule from its
exceptions. Shortening the sentences had already been tried, and made them too dense. So
[each rule](../../docs/internals/rules.md) now has its statement and its reason there, and the rules that have rarer cases
are given in full here, as of format 6. Other pages' finer points went to the end of the entries that explain them.
Paths are under `crates/`.

**R1. Success means stored, in an open bucket.** The client is told of success only when a majority of the lane has
synced the entry, and applying that entry found the report's bucket still open. A stored copy that was refused when it
was applied never claims its ID. Otherwise an acknowledged report could miss its batch. In `state/src/lane/`.

**R2a. Uploads leave room for the backlog to drain.** A lane takes uploads only while two of its voters have more free
space than their [reserve](../../docs/guides/operation.md#full-disks). Its leader checks that before it proposes an entry, and never while
applying one, since replicas must apply alike. Every command states its purpose, and only jobs, relocation and control's
decisions may use the reserve. Jobs that finish nothing are rationed there, and spare checkpoints stay under an eighth of
the log. Otherwise the disks would fill, and the very entries that would free them would be refused for good. In
`state/src/purpose.rs`, `multiraft/src/replica/requests.rs` and `multiraft/src/replica/schedule.rs`.

**R2c. A task begins and ends by agreement.** The Leader takes no upload until the Helper has confirmed the task and told its
start. A Helper's end takes effect once the Leader has answered that no lane takes uploads, and spares every report that it has
stored. Otherwise acknowledged reports would be certain to be rejected. Only `--drop-reports` ends a task alone. In
`state/src/control/handshake.rs`, `aggregator/src/leader/peer/dealings.rs` and `aggregator/src/helper/status.rs`.

## Jobs

**R3. The first claim on a report ID wins.** IDs are unique across a task's uncollected buckets, those collected within
the last hour, and the latest 4 million collected IDs of each shard, until they expire (R10). The first owner to claim
one wins, and wins again whenever it asks again. On the Leader, the owner is one stored copy of the report. On the
Helper it is one job, known by its ID and its body, and the Helper claims only reports that passed every check.
Otherwise a replay would count twice, or a job that is retried would lose its own reports. In `state/src/shard/`. Claims
travel through a *gatherer*, which stores and decides nothing (`aggregator/src/batching/rounds.rs`).

**R4. A job is recorded before it is sent, and never changes.** The lane records a job only if none of its reports is
already taken, and every send of it is identical, byte for byte. Rebuilding those bytes takes the same keys, so keys
outlive pending reports and open jobs. No key closes by itself while reports arrive under it, and none is replaced once
a task exists. Otherwise the Helper would see a second job with the same reports, and call them replays. In
`aggregator/src/leader/aggregation/job_driver.rs`.

**R5. A recorded job is never given up.** The Helper may have added a job's reports even though its reply was lost. If
the Leader then dropped or changed the job, the two sums would differ and the batch would be lost. So the Leader resends
the job, until it finishes or all of its buckets have expired and nothing in it can be released.

No refusal shows that the Helper has not counted a job, however long it lasts. So a job that has been sent is split, or its
one report rejected, only on proof that it can never count:

- A splitsum Helper [*vouches*](../../docs/reference/extensions.md#between-two-splitsum-operators) that it has cancelled the job. Only a reply
  with its receipt, or its answer to an inquiry, finishes a job.
- Other software under DAP-09 takes another body under the job's ID, called a *fence*, and refuses a third.
- Other software under DAP-18 can give no proof, so the job waits.

A reply of other software with missing, extra or impossible answers leaves its job waiting too. Only an operator can
[go ahead without proof](../../docs/guides/troubleshooting.md#a-job-that-the-helper-refuses), with `--accept-risk`.

Splitting ends at a job of one report. That is rejected once it has been refused eight times while test jobs passed, and the
Helper has answered another job of the task. Any other refusal raises an alarm, and the job is resent slowly, after newer
jobs. So is a job that keeps failing while test jobs pass. In `aggregator/src/leader/aggregation/delivery/policy.rs` and
`aggregator/src/helper/gate.rs`.

**R5a. The Helper is tested before it gets real reports.** No job is verified or sent until a [test
job](../../docs/guides/troubleshooting.md#when-the-operators-differ) has been answered, and only the answer to a test, or an operator, can pause a
task. Only a test that passes ends a pause. Other software is tested before each job. Otherwise one mistyped parameter would get
every report rejected, or junk from clients could stop a task. In `aggregator/src/leader/peer/finding.rs`.

**R5b. A report is verified under one set of parameters.** Before the Leader first sends a report of a task, or the Helper
first accepts one, it *fixes* the task in control. That fails if a repair came first, and no repair can follow it. A task
from before format 3 has no such record, so its verify key and VDAF never change on the Leader. Otherwise a Helper could
get two verifier shares of one report, whose masks cancel to show the measurement. In `state/src/control/standing.rs`.
A repair of the public parameters is also tried on a sample from every lane, and fails if one cannot be read. Otherwise
a node that holds no report would allow a repair that loses them all. In `aggregator/src/leader/sample.rs`.

**R6. The Helper records a job once.** A job's verdicts and sums are one entry in its home shard, and that entry adds
nothing to a closed bucket. The first entry for a job wins, and every reply is built from it. Otherwise two sends of one
job could add twice, or get different answers. In `state/src/shard/`.

**R7. The Leader records a job's outcome once.** The outcome, the sums and the counts are one entry in the lane, which
is applied only if the job is still open. Otherwise an old and a new leader of the lane could both add the same job. In
`state/src/lane/`.

**R7a. A job may span buckets, and each report keeps its own bucket's fate.** Each claim expires with its own report's
bucket. A run covers a range of the log, which may also hold sections that were refused or are being held back, and
those never join a job through that run. When a bucket expires, an open job stays as it is, and so do its sums for other
buckets. It ends when its last bucket expires. Otherwise a refused report could count, or a resent job could differ from
the first send. In `state/src/lane/`.

**R7b. "Too early" is not final.** Both roles allow a timestamp that is up to five minutes ahead, and the Leader holds
such a report until cluster time has passed it. So the Helper calls a report too early only if the operators' clocks
disagree. A job is therefore made or sent only once a test report with its latest timestamp has passed, since some
Helpers call a report a replay after calling it too early, and every retry takes disk. A report that is called too early
all the same stays pending and keeps its claim. The entry that finishes its job also opens a successor job
for it. The successor has a name that no earlier job had (under DAP-18, a job's name is its body), so the Helper judges
it afresh. Retries end when the report's ID expires. Every other verdict is final, but for R7d's and R7e's. Otherwise a wrong clock would lose acknowledged reports. In `aggregator/src/leader/aggregation/dates.rs` and
`retry.rs`.

**R7c. A job gives back the IDs that it will never count.** One job can reach two of the Helper's nodes just as a report
stops being too early. One node claims the report's ID, while the other's verdict of "too early" is the one that is
committed. The successor job would then find the ID taken, and a report that nobody counted would be rejected as a
replay. So before each reply, the Helper *releases* every report that the job's committed verdicts call too early, or that may have failed for want of a key. A
claim cannot be undone, so a job that loses its claim to an owner that has released the report claims a *successor key*
instead. That key follows from the report's ID, its expiry and that owner, so again only one job can win it. In `aggregator/src/helper/release.rs`.

**R7d. A report from before the Helper's start waits.** The Leader sends no job whose reports are all from before a
splitsum Helper's start. If a job has later reports too, the Helper's reply marks the earlier ones, and they go into a
successor as in R7b and R7c. They wait until the start is lifted, or their IDs or buckets expire. Otherwise accepting a
task would reject reports that the Leader had acknowledged. In `aggregator/src/leader/aggregation/held.rs`.

**R7e. A report for a key that the Helper has lost waits.** The Leader refuses uploads for that key, and sends no job whose
reports are all for it. A splitsum Helper's failure to decrypt under a key that it once advertised is final only if it still
holds that key, and either advertises it, or made it, or said that it held it before a successor's only send.
Otherwise the report goes into a successor, and waits until the key is back or abandoned, or its ID expires.
Without this, a new Helper at a lost one's URL would reject the whole backlog. In `aggregator/src/leader/aggregation/keyless.rs`.

**R8. A node's own trouble never condemns a report.** It fails the attempt with 503 instead. A node's cache may be
stale, so it calls a task, key or token unknown, or a key closed, only after a fresh read of control. Only after such a
read does it refuse an upload for a start, a Helper's end or age, or a length that may have been repaired. The Helper
makes the same read before it answers a job in which no report passed, calls a report not started, or encrypts a share
of a task that it does not know to be fixed. A node calls a report too early only after a fresh reading of the voters'
clocks, if its own clock disagrees. While the clocks have just stepped, or two disagree without a third, an upload is
refused only if it is too late or too early by every time that may be right. It gets 503 if it is past its task's end by
a doubted step that no Helper contradicts, or over a day ahead by all but one disputed clock. Otherwise a stale cache or
a wrong clock would reject valid reports for good. In `aggregator/src/core/metadata.rs` and
`aggregator/src/core/clock.rs`.

**R10. A report ID is forgotten only when its report can no longer count.** A shard forgets an ID only once that same
shard refuses every claim with the report's timestamp, which a replay cannot change. That is so when the bucket's batch
has its result, but not when it is only sealed and still draining. Even then the shard keeps the ID for the time that R3
gives, against a copy with another timestamp. A shard also refuses every such claim when a replicated watermark, which
never goes back, has made the timestamp too old. The watermark follows [proven time](../../docs/internals/architecture.md#time) at no more
than ten times real time. Otherwise a wrong clock, or a batch that is being collected, could let a replay count again.
The first case needs a timestamp to fix a report's batch, so it would be unsafe for batches that the Leader selects. In
`state/src/shard/` and `state/src/control/tasks.rs`.

## Collection

**R11. A batch is sealed only when it can be released.** The Leader seals a batch only when enough of its reports are
aggregated, and its interval ended at least a sixtieth of the time precision ago, by [proven time](../../docs/internals/architecture.md#time)
or by both operators' clocks. Only a task that sets [`collect_early`](../../docs/guides/tasks.md#the-task-file) does without the wait for the end. The
seal rules out any overlapping batch until the Helper refuses this one or its first bucket expires, and records which
lanes are serving. A request that is still waiting closes nothing. Nor does a request that fails as too small, which
happens only when the interval can take no more reports and every lane has shown that none of its reports is pending.
Otherwise a hasty request could close an hour that would then never reach its minimum. In
`state/src/control/batches.rs`.

No two results overlap: the first dissolves the other batch. While the Helper may have released a batch, none of its
buckets expires before its last. That includes a batch that the Helper has refused, unless it has vouched for its own
expiry. In `state/src/control/overlap.rs`.

**R11c. Only a live collector seals a batch.** A request must find the batch due and at its minimum, and a poll must begin
after control has recorded that. The poll counts for one judgement, by the leader that control had then. Otherwise a
collector that has died, or a request that a paused node reads late, would close an hour to late reports. In
`state/src/control/demands.rs` and `aggregator/src/leader/collection/watcher.rs`.

**R12. Sums are read only when they can no longer change.** Each lane that the seal recorded applies it, and a lane that
starts serving later hears of it before it takes any report. The sums are read once no lane has a pending report in the
batch. Neither a failure nor the collector's DELETE deletes anything. Otherwise a report could be in one operator's
aggregate share and not in the other's. In `aggregator/src/leader/collection/batch_driver.rs`.

**R13. The Helper checks the batch for itself.** It checks the minimum size, the count and the checksum on the very sums
that it would release. A failed check changes nothing. If all pass, it records its aggregate share in control, and seals
the batch in its shards before it replies. Otherwise a Leader could learn a small batch, or the difference between two
batches. In `aggregator/src/helper/aggregate_share.rs`.

**R14. A result never changes.** On each side, the first result that is stored for a batch wins, and every reply is
built from it. A group whose sums have been deleted answers with an error, and never with zero. Otherwise collecting
again could give another result. In `state/src/aggregates.rs`. The Leader stores a splitsum Helper's share only
with its receipt, or as its answer to an inquiry. From other software it stores the first copy. If that does not decrypt,
[`task refetch`](../../docs/guides/troubleshooting.md#a-share-that-does-not-decrypt) repeats the stored request and keeps both copies, which changes
the ciphertext but not the total. In `aggregator/src/leader/collection/helper_share.rs`.

**R14a. A task that has run elsewhere releases no earlier bucket.** It has a
[start](../../docs/guides/importing.md#when-an-imported-task-starts), and each role by itself refuses every report from before that. Control
lets no command leave a task with no start beside an imported key, and only an option that this cluster's operator types
gives a start before the next bucket's edge. That edge is counted from a fresh reading of the voters' clocks, and never
from one that two of them dispute. Putting a start off expires the earlier buckets, or else makes every node
that has not heard of it fail to fix the task. A proposed task has an ID that no earlier proposal had. Otherwise the same reports but one could be
released a second time, and the difference would be a measurement. In `state/src/control/start.rs` and
`dap/src/bound_id.rs`.

**R14b. A withdrawn task releases nothing.** Control makes no batch of a withdrawn task, and withdraws no task that has
one. Otherwise jobs that were under way could fill a batch with part of the reports. In `state/src/control/standing.rs`.
The lanes refuse the uploads of a task that was withdrawn or ended at once, whatever a node's time or cache says. In
`state/src/closed.rs`.

**R15. A group has one history, and a blank replica has no vote.** A group is founded once, on an order that can be used
only once. It serves only when it has three voters, and it never shrinks. A sole voter that cannot prove that its disk
is current never resumes by itself. An empty or damaged replica rejoins as a learner, under a new identity. A replaced
voter stays as a learner until every voter knows of its replacement. Otherwise two groups could share one name, or a
blank voter could undo a commit. In `multiraft/src/supervisor.rs` and `multiraft/src/replica/membership.rs`.

**R16. A replica whose disk may be old catches up before it can sway an election.** If it cannot prove that its disk is
current, it asks every other member for its position, in two rounds. Until it has caught up with the furthest, it
neither stands for election nor votes for a candidate who is behind that position. If a voter is empty or is itself
recovering, control's placement must confirm that these are still the group's members. Control replaces one of its own
voters only once its earlier voters have confirmed the last replacement. Otherwise a disk restored from an old copy
could lose committed entries. In `multiraft/src/recovery/`.

**R16a. A mark that is ahead of its disk is proof of a loss.** The replica keeps that proof until it has recovered. What
it knew to be committed counts as a position for every recovering member. So does all that it had synced, if the voters
that are empty or behind their marks make a quorum. After a reboot the same holds for all that a node's witness
recorded, even if its disk is empty. No entry is acknowledged, and no result is applied, before the witness has
it. Otherwise old copies of all three disks would serve
the past. In `multiraft/src/log/loss.rs`, `multiraft/src/disk/witness.rs` and `multiraft/src/recovery/inquiry.rs`.

**R16b. Trouble in the shared log can only make a replica an old copy.** An entry there counts as synced. Its record has
a tag that the replica changes whenever it opens or cuts its log, and only records with the current tag that continue
the replica's own segments are replayed. Damage to any but the last write sends every replica on the node through
recovery. Otherwise an entry that was cut off could return on top of newer ones. In `multiraft/src/log/shared.rs`.

**R16c. Each piece is checked against what it belongs to.** Every entry that is read must agree with the log's table of
where each term starts. A checkpoint's manifest must fit its folder, its group and the log, and its state must fit the
manifest. Both ends verify a snapshot's files. A replica that an earlier release wrote serves only once all three voters have
the same state and terms. What does not fit on a replica's disk is
[damage](../../docs/internals/replication.md#on-disk), and the replica is rebuilt. Otherwise a lost or old file could
bring back entries that were cut off or skip committed ones, and one flipped bit could spread to every replica. In
`multiraft/src/log/terms.rs`, `multiraft/src/checkpoint.rs`, `multiraft/src/replica/snapshot.rs` and
`multiraft/src/replica/comparison.rs`.

**R16e. The other operator remembers how far control had come.** A cluster that lacks that moment takes no upload and releases no
batch of that operator's tasks, until its own operator chooses. A Leader hears its splitsum Helper before its first release after a
start. Otherwise a restore of every disk and witness would give short totals. In `state/src/control/timeline.rs`.

**R17. Shares are never stored or logged in the clear.** Reports are stored only as their clients encrypted them, and
are deleted once finished. They leave the shared log within about 75 s, apart from a damaged replica's own while it
waits to be rebuilt (before format 5, all that follow those too). Decrypted shares exist only in memory. What is stored
is their sums, encrypted, even where a sum is of one report (R18). Shares, sums, keys and tokens have types that cannot
be logged. Client addresses are never stored or logged. Otherwise a disk or a log would hold half of a measurement. This
applies throughout the code.

**R18. Keys and sums are guarded like shares,** because the sum of a job of one report is that report's share. They are
encrypted at rest, under a key that is kept outside the data directory, and node traffic uses mutual TLS. The peer, the
collector and the administrator each have their own credential, which is checked before a request's body is read. A
Helper's verify key for a task never changes. A proposed task's ID is a hash of its parameters, which the Helper and
clients check. In `multiraft/` and `server/src/http/dap/`.

**R18a. The gateway speaks only for its own cluster.** Through it a client can upload and get the Leader's key, and
nothing else. It gives that key only to a request that is addressed to one of the cluster's own URLs, and our clients take neither the
Helper's key from it nor its key from a relay. Otherwise both shares could be encrypted to the Leader, or a relay could
read what it carries. In `server/src/http/dap/gateway.rs` and `client/src/upload.rs`.

**R19. No node writes what another member cannot read.** A node sends a command of a new [format
version](../../docs/guides/upgrades.md#the-format-version) only once control has raised it, and control does that only when every member
has marked its data directory. If control is recovered from before that raise, the entry that `recover` writes makes it
again. Each group switches at an entry in its own log, so earlier entries keep their meaning. A
command with bytes after its last known field halts the replica. Otherwise replicas that ran different builds would
apply one entry differently, and their sums would diverge. In `state/src/format/` and
`aggregator/src/background/format.rs`.

Counts never wrap. A replica that would finish more reports than are pending halts, and `status` says why.

The Leader's ledger also shows `refused`: the [uploads that were turned away](../../docs/reference/monitoring.md#lost-reports), by reason.
They are no part of the sum above. An upload that was refused for good was never stored (R2). The reason `unavailable`
counts 503s, and such an upload may have been stored all the same, in which case it is also in `stored`. A final refusal, which a 408 is not,
is written before its reply, unless that fails or takes over a second. Each refusal is written within 10 seconds while a
lane has a majority and [room](../../docs/guides/operation.md#full-disks), unless its node stops first, and none is counted twice
(`state/src/refusals.rs`).
