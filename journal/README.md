# The journal

Each file records one decision, bug or measurement: the problem, the options with their numbers, the wrong guesses, and
the choice. A file describes the code as it was then. [The manual](../README.md#the-manual) describes it as it is now.

| Folder | Holds |
|---|---|
| [decisions](decisions) | Every design decision. The key ones are listed below. |
| [measurements](measurements) | Figures, profiles and checks. Start with [where the time goes](measurements/where-the-time-goes.md). |
| [bugs](bugs) | One file for each bug, by subject. Search for the name of its test. [Known issues](../docs/reference/known-issues.md) lists the open ones. |
| [archive](archive) | Advisories, and what has been replaced or taken out. |

## Storage

| Decision | In short | Status |
|---|---|---|
| [replication-log](decisions/replication-log.md) | The log is also the queue of reports, so a backlog costs no memory or restart time. | In force. |
| [shared-log](decisions/shared-log.md) | A node's light logs share one sync. | In force. |
| [lane-queue](decisions/lane-queue.md) | A lane keeps little in memory about its pending reports, however many there are. | In force. |
| [replay-index](decisions/replay-index.md) | Report IDs lie in sorted runs of our own, behind Ribbon filters. | In force. |
| [history-on-disk](decisions/history-on-disk.md) | Finished batches leave memory and checkpoints. | In force. |
| [cold-sums](decisions/cold-sums.md) | So do long sums that no report has touched for a while. | In force. |
| [format-version](decisions/format-version.md) | A cluster has one format version, and a node never skips bytes that it does not know. | In force. Narrowed by [serving two formats](decisions/serving-two-formats.md). |

## Recovery

| Decision | In short | Status |
|---|---|---|
| [recovery-model](decisions/recovery-model.md) | A model settled the rules for replicas that come back with old or empty disks. | In force. |
| [replication-recovery](decisions/replication-recovery.md) | Where the code departs from that model. | In force. |
| [marks-ahead-of-disks](decisions/marks-ahead-of-disks.md) | A restore of every disk at once must be noticed. | In force. |
| [excusing-a-silent-voter](decisions/excusing-a-silent-voter.md) | A node can reboot while another voter is down. | In force. |
| [never-cut-off-a-commit](decisions/never-cut-off-a-commit.md) | A group halts, and does not drop a commit in silence. | In force. A batch can be [released short](../docs/reference/known-issues.md#short-totals) before the halt. |
| [backup-and-restore](decisions/backup-and-restore.md) | A backup holds control alone, since any copy of IDs and sums is stale. | In force. |
| [clock-steps](decisions/clock-steps.md) | A step of all of an operator's clocks must not seal an hour early. | In force. |
| [incomplete-results](decisions/incomplete-results.md) | One flag marks every result that may lack acknowledged reports. | In force. |
| [keeping-openrafts-contracts](decisions/keeping-openrafts-contracts.md) | Every vote is stored, success waits for a sync, and a group halts only on proof. | In force. |
| [signed-epochs](decisions/signed-epochs.md) | A partner's word about old disks counts for other partners only with proof. | In force. |

## Protocol

| Decision | In short | Status |
|---|---|---|
| [proof-before-a-change](decisions/proof-before-a-change.md) | A job that has been sent changes only on proof that the Helper has not counted it. | In force. |
| [testing-the-helper](decisions/testing-the-helper.md) | A Helper's verdict is final, so the Leader tests it before it risks a report. | In force. |
| [be-told-by-the-partner](decisions/be-told-by-the-partner.md) | A partner's software is declared, and never inferred. | In force. |
| [one-agreement](decisions/one-agreement.md) | One agreement covers all of the tasks that two operators share. | In force. |
| [task-starts](decisions/task-starts.md) | A moved task has a start, so that no bucket is released twice. | In force. Moves between Leaders now use [a hand-over](decisions/hand-over.md). |
| [selected-batches](decisions/selected-batches.md) | How a batch gets exactly its number of valid reports. | In force. Slow, and [a faster design](archive/many-batches-at-once.md) lost reports. |
| [live-polls](decisions/live-polls.md) | Only a collector that is still asking seals a batch. | In force. |
| [noise](decisions/noise.md) | Each operator adds noise to its own share. | In force. |
| [ping-vdaf](decisions/ping-vdaf.md) | One report holds many metrics, and pays once for encryption and its ID. | In force. |
| [slices](decisions/slices.md) | Labels that need not be secret make tasks, and not longer reports. | In force. |

## Clients

| Decision | In short | Status |
|---|---|---|
| [upload-tickets](decisions/upload-tickets.md) | An upload is told whether it is a retry. | In force. |
| [recorder](decisions/recorder.md) | The library keeps an app's running values, so that a kill counts no period twice. | In force. |
| [recorder-saves](decisions/recorder-saves.md) | A save is one new record, which needs no read and no lock. | In force. |
| [one-new-date](decisions/one-new-date.md) | A report that the Leader calls uncounted gets one new date, under its own ID. | In force. |
| [what-is-due](decisions/what-is-due.md) | `results` judges each figure against a table of what is due. | In force. |
| [comparing-by-stratum](decisions/comparing-by-stratum.md) | Branches are compared within each batch's time and slice, and then combined. | In force. |

## Speed

| Decision | In short | Status |
|---|---|---|
| [upload-path](decisions/upload-path.md) | What an upload costs once cryptography is cheap, and what was taken out of it. | In force. |
| [pace](decisions/pace.md) | One pace gathers writes, so that a light load does not pay for a sync with each report. | In force, [without its guesses](decisions/a-pace-without-guesses.md) about senders. |
| [one-cursor-for-each-partner](decisions/one-cursor-for-each-partner.md) | Each partner's backlog in a lane has one order, oldest first. | In force, with [rounds that end early](decisions/rounds-that-end-early.md). |
| [gathering-claims](decisions/gathering-claims.md) | Claims are gathered, so that entries do not grow with nodes times shards. | In force. |
| [report-cryptography](decisions/report-cryptography.md) | Reports share vector instructions, and each part is set against its floor. | In force. |
| [our-own-http2](decisions/our-own-http2.md) | HTTP/2 is parsed once, by code that charges each client for its memory. | In force. |
| [task-table](decisions/task-table.md) | Tasks are rows, so that a change to one does not cost a read of all. | In force. |
| [rounds](decisions/rounds.md) | Batches' requests travel together, in waves. | In force. They now have [threads of their own](decisions/rounds-on-their-own-threads.md). |
| [one-window-for-each-helper](decisions/one-window-for-each-helper.md) | All jobs for a Helper share one window, so that a backlog crosses a narrow link. | In force. |

## Structure and checks

| Decision | In short | Status |
|---|---|---|
| [aggregator-layers](decisions/aggregator-layers.md) | The two roles stand on shared layers, which know neither. | In force. Continued by [parts and layers](decisions/parts-and-layers.md). |
| [admin-envelope](decisions/admin-envelope.md) | One envelope keeps a late admin call from undoing a newer one. | In force. |
| [one-word-one-owner](decisions/one-word-one-owner.md) | One resolver turns a word into one partner's tasks, or refuses. | In force. |
| [planning-apply](decisions/planning-apply.md) | `task apply` is a pure plan, made by version. | In force. |
| [a-storm-on-the-real-raft](decisions/a-storm-on-the-real-raft.md) | A seeded storm holds syncs and drops queued writes under the real Raft layer. | In force. |
| [simulator](decisions/simulator.md) | The state machines run under seeded faults, with a model in place of Raft. | In force. |
| [outside-check](decisions/outside-check.md) | An audit shares no code with the product. | In force. |
