# Advisories for 0.4.0 and earlier

## Known leaks in earlier releases

These three leaks made no total wrong, but [other faults](#other-faults-of-040-and-earlier) could. The first is closed in
0.3.0, and the second in 0.4.0. The third is closed in 0.4.0 only against a collector that uploads nothing valid.

### `task repair` on the Leader (0.2.0)

**When.** The Leader's `verify_key` or `vdaf` was changed with `task repair` after a job of the task had been sent.
Reports that the Helper had called too early, or whose job it had refused, were then verified a second time. From the two
verifier shares, a dishonest Helper can compute each of their measurements. It can also bring this about, since it can
raise the alarm `task_paused`, which advised the repair. A repair on the Helper leaks nothing.

**What to do.** If you ran such a repair, treat the reports that the Leader had stored by then as disclosed to the
Helper's operator. Upgrading cannot undo that. Later reports are not affected. Run no repair until every Leader node is
upgraded.

### A moved task's buckets are released again (0.2.0 and 0.3.0)

**When.** A task came here from a server that had released some of its buckets, and this cluster can decrypt its old reports, as it can after `key import`. Whoever has the old reports
and can read results could send all but one of them and collect again, and the difference is that client's measurement. Old reports are taken until `max_report_age` after their bucket's
end, and by a Helper for a day longer. Those that were taken can be collected until `expire_after`. A task that never ran elsewhere is not affected.

| Release | The earlier buckets were open if |
|---|---|
| 0.2.0 | Always. That includes a task that 0.1.0 imported, if the key followed in 0.2.0. |
| 0.3.0 | The task came from an earlier release, and `task import --expire-earlier` was not run, or its file had no `starts_at`. The command then succeeded and did nothing. |
| 0.3.0 | `key import` and `task accept` ran at the same moment. |
| 0.3.0 | The imported file had a `starts_at` before the earlier server's last release. The other operator may have written that file. |
| 0.3.0 | A start was put off while a node could not read control, and that node stayed so past the earlier start. |

**What to do.** Each operator that moved the task does this.

1. Upgrade every node, and wait until the cluster has raised its format version. Until then, send no `key import` or `task import` to a node of 0.3.0.
2. Run `splitsum task list` and `splitsum status`. A task is still open to this if it has the alarm `task_without_start`, or if it starts before the end of the last bucket that the
   earlier server released. No alarm can show the second. A Leader lists the later of its own start and its Helper's.
3. Run `splitsum task start TASK --at TIME --expire-earlier`, with that end as `TIME`. The earlier buckets that have no result expire, and none is released afterwards. If the task never
   ran elsewhere, run `splitsum task start TASK --never-ran-elsewhere`.
4. Run `splitsum ledger TASK`. If a bucket from before the move is `collected` here and was also released by the earlier server, treat the reports by which the two counts differ as
   disclosed to the collector. Upgrading cannot undo that.

### A collector learns a short batch's count (0.3.0)

**When.** A collector compared two replies of `collection_preview`, or watched a collection job's stage while it added
uploads that would be rejected. Either gave it the number of reports in an interval that was below the minimum. It could
then pad an interval of one report with its own, collect it, and read that client's measurement. This needs the
collector's token and key.

**What to do.** Upgrade every Leader node. In every release, this one included, a collector can still upload valid reports
of its own into a short interval, collect it, and subtract them. That gives it the real reports' count and total, and with
one real report that client's measurement. Uploads are anonymous, so neither operator can tell. Give the collector's key
only to a party that you trust not to do this: see [the threat model](../../docs/concepts/threat-model.md).

## Other faults of 0.4.0 and earlier

These were found in 0.4.0. Earlier releases were mostly not tested, so assume that they have them too. Upgrade every node and
every copy of the command, and let the cluster raise its format to 5. That corrects no total that was already released.
The [changelog](../../CHANGELOG.md) has the lesser faults, and [Known issues](../../README.md#known-issues) has what is still open.

### A total is wrong

| When | What to do |
|---|---|
| A node lost a log segment after a failover, was restored from a copy that was taken across one, or had an old copy laid over its data. Or a checkpoint's `state` file held an earlier one's bytes. `status` could stay healthy. | Distrust the totals since then. The upgrade rebuilds that replica, unless a second has been filled from it. To keep that from happening, start that node with an empty `data_dir` now, while its partners are healthy. |
| `recover` ran while a fuller survivor was paused, had rebooted after its own recovery, had lost its place to a spare, had joined while the recovered node was down, or held the only undamaged copy. Or it ran on a node that was off during a move, or on a voter of control that lagged. | Distrust the totals of that time, and of tasks added after such a `recover control`. Even now, leave every other node running, name the lost ones with `--lost`, and read the list "Taken to be lost". |
| Old copies of every data disk were started after a reboot. With both operators restored, an hour could be released twice. | Treat the reports by which two releases differ as disclosed. Never restore more than one node of a triple: whole-machine snapshots still serve the past. |
| The input of `upload` was truncated while it ran, or was a UTF-16 file that was still being written, or lines were sent again after a killed upload, a full standard output, or a `refused` or `retry` from a resumed, relayed or proxied one. | Compare `splitsum ledger TASK` with what was sent, and distrust those buckets. |
| A client sealed one report again for a second hour, and the first was collected (0.3.0 and 0.4.0). | Nothing. It could as well send a new report. |
| Janus led, and a client uploaded a report with an empty ciphertext field, or one that pushed its job over 16 MiB. The Helper refused its whole job, whose valid reports were left out of the total. | Compare totals with what Janus accepted, and upgrade the Helper. Janus still abandons a job that it cannot send within its own timeout, so limit the size of uploads in front of it. |

### Acknowledged reports are lost

The first three rows above lose reports too.

| When | What to do |
|---|---|
| A node was started on another machine, and then on its first again without a reboot. | Compare the ledger with what was sent. Upgrade all of a group's nodes. |
| A proxy before the Helper gave a 400, a 413 or a damaged reply for a job that had counted, or damaged the Helper's share. | That batch is lost. Have both operators upgrade, and mend the proxy when `job_refused` is raised. |
| A sealed batch's oldest bucket expired, `--expire-earlier` cut into it, or the Helper refused it. | After the raise, collect its other buckets before they expire. |
| A wrong `task repair` was allowed, a parameter was wrong in a way that no test showed, the Leader missed its Helper's end, or a withdrawn task took uploads. | Compare the ledger with what was sent. End a task at the Leader first, and run `task pause` on `reports_rejected`. |
| Most of the Leader's clocks were ahead for ten minutes, or stepped forward briefly and let in uploads from the future. | Look in the ledger for buckets that expired or were released early. |
| A proxy answered uploads with an empty success, or with 200 and a page that was not `text/*`, so clients called them accepted. | Compare the ledger with what was sent. Have maintenance pages answer 503, since an empty success is still believed before format 5, and by other clients. |
| `collect` was stopped just after a Janus Leader had finished its batch, and withdrew the request with its result. | That batch is lost. Upgrade the command, which withdraws nothing there. |
| A node was paused while `task withdraw` reached it, and carried it out later on the next task of that name. | Look in that task's ledger for `task_expired`. |
| A Janus Helper was asked for an interval on which the operators disagree, as one that reaches back before a moved Leader's start. It closed the sound buckets too. | Those buckets are lost. Upgrade the Leader. |
| A task moved to a new cluster at the same URL, and clients had the earlier server's keys saved. | Look in the ledger for rejected reports. Upgrade both operators before [a move](../../docs/guides/importing.md#moving-a-task). |

### A revoked credential keeps working

| When | What to do |
|---|---|
| A token's overlap ended during an outage, or while control's lead kept changing. Or the rotation was run again with `--overlap 0s`, which said that it had worked. | If you relied on a second rotation to cut off a leaked token, run it again at format 5. |
| A rotation ran while the profile's first node was cut off from the others. It could report success and change nothing. | Run it again with the new command. |
| The admin token was rotated after a reset, with a leftover `.new` file present. | Run `key reset-admin` again. |
| A token was replaced by `task import` of a known task, or by a second `task propose` or `task accept`, which succeeded and changed nothing. | Rotate it. |
| A `key rotate` or `task split` was waiting when `key reset-admin` ran. | Check `key list` for a key that you did not make. |

### A secret is shown

| When | What to do |
|---|---|
| A command read a credential or offer that was held as one quoted string, or `upload --input` was given a secret file. Its error quoted the text. | If that reached a log, treat those secrets as leaked. |
| A task's Helper URL led to the Leader, or both operators held one key, so clients encrypted both shares to it. `task check` fails for the first. | Treat those reports as disclosed to whoever holds that key. Upgrade the clients. |
| A gateway's error quoted the Helper's token, which then went into the Leader's logs and `status`. | Rotate the token. |
| `task propose` ran without `--collector-key`, and so made the collector's private key on the Leader's machine. | Keep that key off the Leader's machines. For new tasks, run `key new-collector` on the collector's. |

### A stranger stops a node

With no credential, one HTTP/2 connection could stall a node, 450 nearly idle ones could shut everyone out, and HTTP/2 clients
or bulk uploads of very short reports could take its memory far past its bound. A client could also flood the log, fail every
upload on a proxy's shared HTTP/2 connection, or stall collection with millions of short buckets. Upgrade every node. The last
needs format 5.
