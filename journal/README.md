# The journal

Each file records one design decision or one check: the problem, the options with their numbers, the wrong guesses, and
the choice. A file describes the code as it was then. [The manual](../README.md#the-manual) describes it as it is now.
`tools/journal/index.sh` writes this page.

## Decisions and checks

- [A cheaper browser in the fleet](a-cheaper-browser.md)
- [A relay that recovers, and a client that does not believe a filter](a-relay-that-recovers.md)
- [A second witness while a voter is away](a-second-witness.md)
- [The peak on a thousand nodes](a-thousand-at-the-peak.md)
- [One envelope for admin changes](admin-envelope.md)
- [Advisories for 0.4.0 and earlier](advisories-before-0.5.0.md)
- [The aggregator's layers](aggregator-layers.md)
- [Binding a DAP-09 task's parameters](agreeing-on-tasks.md)
- [Asking senders to wait](asking-senders-to-wait.md)
- [A reading of the code against its specifications](audit.md)
- [Backup and restore](backup-and-restore.md)
- [The Leader is told by its partner, or waits](be-told-by-the-partner.md)
- [A fleet of browsers](browser-fleet.md)
- [The browser package](browser.md)
- [Catching up, and what `openraft` really does](catching-up.md)
- [Cheaper syncs, fewer checkpoints, and disks with few operations](cheaper-syncs.md)
- [Running CI's steps side by side](ci-side-by-side.md)
- [A step of all of an operator's clocks](clock-steps.md)
- [Cold sums](cold-sums.md)
- [Idle and stalled connections](connections.md)
- [Copying a stuck backlog fast enough](copying-a-backlog.md)
- [The cost of a ping, and of its slices](cost-of-a-ping.md)
- [What a request costs at the door, and what binds it](cost-of-a-request.md)
- [What format 8's fixes cost a report](cost-of-ending-the-losses.md)
- [What the fixes after 0.6.0 cost](cost-of-the-fixes-after-0.6.0.md)
- [Deleting tasks and results](deleting.md)
- [The threads that wait for the disk](disk-threads.md)
- [Which reports drain first](drain-order.md)
- [Draining many tasks, and a costly task beside a cheap one](draining-by-blocks.md)
- [Checking the promises from outside](drills.md)
- [What a job does besides cryptography](each-thing-once.md)
- [Testing a date before sending it](early-reports.md)
- [Elections on slow disks](elections-on-slow-disks.md)
- [Hearing that the Helper has ended a task](ending-tasks.md)
- [Evicting the idle first](eviction-order.md)
- [A reboot while another voter is down](excusing-a-silent-voter.md)
- [The first copy of a share is stored, and can be fetched again](fetching-a-share-again.md)
- [The figures after 0.5.0](figures-after-0.5.0.md)
- [The figures of 0.1.0](figures-of-0.1.0.md)
- [The figures of 0.4.0](figures-of-0.4.0.md)
- [The figures of 0044f9e2](figures-of-0044f9e2.md)
- [The figures of b80844cf](figures-of-b80844cf.md)
- [Five copies](five-copies.md)
- [What the checkers find with a fix taken out](fixes-taken-out.md)
- [The fleet and the benchmark](fleet.md)
- [What stops the front door](floors-of-the-front-door.md)
- [A follower that lets a rush pass, and a name whose first address hangs](following-a-rush.md)
- [A follower skips only on proof](following-on-proof.md)
- [Format 3: serve two formats, and read the rest](format-3.md)
- [A format version for the cluster](format-version.md)
- [Founding with no operator at hand](founding-unattended.md)
- [Full disks, readiness and stopping](full-disks.md)
- [One gatherer for claims, and larger jobs](gathering-claims.md)
- [A pace that cannot run away](gradual-pace.md)
- [The Helper hands a task over](hand-over.md)
- [ML-KEM and ECDSA in batches](handshakes-in-batches.md)
- [Cheaper handshakes](handshakes.md)
- [Judging health by progress](health-by-progress.md)
- [Where the Helper keeps its verdicts](helper-verdicts.md)
- [History on disk](history-on-disk.md)
- [The Leader holds a seal, and collectors see no count](holding-a-seal.md)
- [Keeping a full disk where it is](holding-the-reserve.md)
- [HPKE in batches](hpke.md)
- [Report IDs leave with their batch](ids-leave.md)
- [One mark for a result that may lack reports](incomplete-results.md)
- [Runs against the Janus server](janus-interop.md)
- [One wake-up does everything](keeping-step.md)
- [Huge pages, and how long freed ones are kept](kept-pages.md)
- [When an old HPKE key may be deleted](key-rotation.md)
- [Keys go with the task](keys-go-with-the-task.md)
- [The X25519 ladder, again](ladder.md)
- [What a lane remembers about its queue](lane-queue.md)
- [One lane trait for three processors](lanes.md)
- [Large uploads, and resuming them](large-uploads.md)
- [Jobs that span buckets](late-reports.md)
- [Launching many tasks, and adding up their usage](launches-and-usage.md)
- [Leads in the latest fixes](leads-in-the-latest-fixes.md)
- [A lean fleet, in several processes](lean-fleet.md)
- [Limited tokens, the audit log and the list of releases](limited-tokens-and-records.md)
- [The links between nodes](links.md)
- [Only a live poll seals a batch](live-polls.md)
- [Long links](long-links.md)
- [Seeing lost reports](lost-reports.md)
- [Filling many selected batches at once was built, and taken out](many-batches-at-once.md)
- [Many tasks, costly tasks and long vectors](many-tasks.md)
- [A mark that is ahead of its disk](marks-ahead-of-disks.md)
- [The mark, wrong clocks and forgotten releases](marks-and-wrong-clocks.md)
- [Metrics with a meaning](meaning.md)
- [DAP-21, two more vector sums, and 100,000 entries](more-types.md)
- [A narrow handshake for browsers](narrow-handshake.md)
- [Never cut off a committed entry](never-cut-off-a-commit.md)
- [Noise in each operator's share](noise.md)
- [An Oblivious HTTP gateway](oblivious-http.md)
- [One agreement, and one exchange for each partner](one-agreement.md)
- [One cause, one alarm](one-cause-one-alarm.md)
- [One connection type, without a socket](one-front-door.md)
- [One right outcome for each run](one-outcome-for-each-run.md)
- [One follower for every task](one-pipeline.md)
- [One term, one history](one-term-one-history.md)
- [One window for each Helper](one-window-for-each-helper.md)
- [HTTP/2 without `h2`](our-own-http2.md)
- [An outbox in the library](outbox.md)
- [A check that shares no code with the product](outside-check.md)
- [Overload at the door, and a balancer under a crash](overload-at-the-door.md)
- [Whom to refuse when the Leader is overloaded](overload.md)
- [One pace for the write path](pace.md)
- [Pacing the front door](pacing-the-front-door.md)
- [Partners without an agreement, and shares of disks and connections](partners-without-an-agreement.md)
- [One Prio3 type for many metrics](ping-vdaf.md)
- [Pings, as users write and read them](pings-as-users-see-them.md)
- [When a retired HPKE key closes](pinned-keys.md)
- [Power cuts at format 6](power-cuts-at-format-6.md)
- [Prio3 in vector lanes](prio3.md)
- [A job that has been sent changes only on proof](proof-before-a-change.md)
- [The Python package, and whole spans](python.md)
- [An idle node that is nearly silent](quiet-nodes.md)
- [Quiet tasks' jobs go in bundles](quiet-tasks-in-bundles.md)
- [Reading format 4 against the promises](reading-format-4.md)
- [A full cluster stays in the balancer](ready-when-full.md)
- [The Recorder](recorder.md)
- [A recovery stops tasks with a batch size](recovery-and-selected-batches.md)
- [Recovery is told, or waits](recovery-is-told.md)
- [Replicas that come back: the model, and what it changed](recovery-model.md)
- [Thin or fat link-time optimisation](release-profile.md)
- [Releasing the claim on a report that was too early](releasing-claims.md)
- [When a task may be repaired](repairing-tasks.md)
- [The replay index: sorted runs of our own, not `fjall`](replay-index.md)
- [Elections from one heartbeat a node](replication-liveness.md)
- [The log: how entries reach the disk](replication-log.md)
- [Recovery in the crate](replication-recovery.md)
- [A report's cryptography, against its floor](report-cryptography.md)
- [Saved batches are added up offline, and a quantile's interval allows for its interpolation](results-with-intervals.md)
- [A resumed upload sends the same report IDs](resuming-uploads.md)
- [The hourly round in waves](rounds.md)
- [Removing each rule](rule-removal.md)
- [The rules' rarer cases](rules-in-full.md)
- [Elastic membership, and a thousand nodes on one machine](scale.md)
- [Staying up through a second failure](second-failure.md)
- [The status page, metrics and stored fixtures](seeing.md)
- [Batches that the Leader selects](selected-batches.md)
- [On separate machines](separate-machines.md)
- [Libraries for the verification pool and the admin router](server-libraries.md)
- [Serving connections in turns](serving-in-turns.md)
- [Format 8, and serving only two formats](serving-two-formats.md)
- [Telling a failed set-up from a failure](set-up-or-failure.md)
- [Set-up: who signs a node's certificates](set-up.md)
- [One shared log for a node's light logs](shared-log.md)
- [The simulator](simulator.md)
- [Slices and versions](slices.md)
- [A moved task's guards are in control's log](start-guards.md)
- [Stock cryptography in the client library](stock-client.md)
- [Tests that were made strict again](strict-again.md)
- [An imported task has a start, and a proposed one a salt](task-starts.md)
- [Tasks as a table](task-table.md)
- [Taskprov at the Helper](taskprov.md)
- [Testing the Helper before a report is risked](testing-the-helper.md)
- [A Helper between two clocks goes by the later one](the-later-of-two-clocks.md)
- [A standby that is spared finished reports](thin-standby.md)
- [Try a key at upload, and pay for it once](try-a-key-once.md)
- [What an upload costs, once cryptography is cheap](upload-path.md)
- [An upload is told whether it is a retry](upload-tickets.md)
- [Collection jobs that wait, and that pile up](waiting-batches.md)
- [What stops the engine](what-stops-the-engine.md)
- [Where a browser's time goes](where-a-browser-s-time-goes.md)
- [Where the time goes](where-the-time-goes.md)
- [What the disk costs a report, and writing without a copy](writing-without-a-copy.md)
- [X-Wing beside X25519](x-wing.md)

## Bugs

- [A command that had succeeded crashed as it exited](bug-a-finished-command-crashes.md)
- [Open: a majority runs and waits](bug-a-majority-runs-and-waits.md)
- [A snapshot cut off committed entries, and a debug build died of it](bug-a-snapshot-cut-off-committed-entries.md)
- [A node aborted as it stopped](bug-abort-at-a-stop.md)
- [Two admin calls at once undid or passed each other](bug-admin-calls-race.md)
- [A metric missed jobs](bug-aggregated-metric-undercounts.md)
- [`--align` closed part of a day](bug-align-starts-mid-day.md)
- [A proxy that hid a test's headers hid the Helper's end](bug-allow-list-hides-the-end.md)
- [`task apply` between the two moves of a task blocked the second](bug-apply-blocks-a-move.md)
- [`task apply --prune` counted on room that never came](bug-apply-miscounts-room.md)
- [`task apply --prune` ended tasks and then refused their replacements](bug-apply-prunes-and-then-refuses.md)
- [Values in arguments counted twice when run again in the next bucket](bug-arguments-run-again-in-the-next-bucket.md)
- [Expiry could dissolve a batch that the Helper had released](bug-asked-again-is-not-recorded.md)
- [Asking Janus for a batch that did not match lost its sound buckets too](bug-asking-closes-sound-buckets.md)
- [`audit` omitted what `task apply` had changed](bug-audit-omits-applied-changes.md)
- [After a move back, a waiting report spoiled the other Leader's batch](bug-backlog-after-a-move-back.md)
- [A Leader with many tasks stayed busy while its Helper was away](bug-backlog-is-listed-during-an-outage.md)
- [A backlog on a narrow link to the Helper filled the link and counted nothing](bug-backlog-never-crosses-a-narrow-link.md)
- [A backup kept a step of the clocks](bug-backup-in-a-step-forward.md)
- [`backup -` succeeded, and the pipe got no backup](bug-backup-to-a-dash.md)
- [`backup s3://…` reported success, and stayed on the local disk](bug-backup-to-a-url-stays-local.md)
- [A bad sector in history failed a backup, and was then forgotten](bug-bad-sector-in-history-is-forgotten.md)
- [A sector that could not be read was never repaired](bug-bad-sector-is-never-repaired.md)
- [A batch that `collect --all` had could not be fetched again](bug-batch-of-all-is-not-fetched-again.md)
- [A blocked upload hid its signal](bug-blocked-upload-hides-its-signal.md)
- [After a boot on slow clocks, no batch began](bug-boot-on-slow-clocks-stops-a-sized-task.md)
- [`collect` took any Leader of a proposed task for splitsum](bug-bound-task-at-another-leader.md)
- [`--bring-back` was refused for ten minutes after most restores](bug-bring-back-fails-after-an-older-backup.md)
- [After a restore, `task propose` put a withdrawn task's files back](bug-bring-back-takes-a-withdrawn-task.md)
- [Behind a limit on size, failures by chance made `upload` send a file four times over](bug-bulk-forgets-a-size-limit.md)
- [A bundle froze a task that had sent nothing](bug-bundle-freezes-an-unused-task.md)
- [The npm package did not open under Vite's development server](bug-bundler-loses-the-module.md)
- [A cache's `Age` stopped an outbox with a right clock](bug-cache-age-stops-the-outbox.md)
- [A caching proxy stored DAP-18 polls](bug-cached-poll-holds-collect.md)
- [Callers of one `Client` added up their patience](bug-callers-add-up-their-patience.md)
- [A cancelled job counted after all, and its earlier hour was lost](bug-cancelled-job-counts-after-all.md)
- [A whole upload was not stored if its client then left](bug-cancelled-upload-is-not-stored.md)
- [A case's port could go to another case](bug-cases-lose-their-ports.md)
- [Some cases failed now and then](bug-cases-that-failed-now-and-then.md)
- [Each census read a task's whole ledger](bug-census-reads-all-history.md)
- [A foreign Helper's clock could fall back just after a test of dates](bug-clock-falls-after-date-test.md)
- [A closed database stayed closed](bug-closed-database-stays-closed.md)
- [Behind a proxy, `upload` into a closed hour said "run it again" for ever](bug-closed-hour-never-settles.md)
- [Behind a cache, a closed key failed every upload for a day](bug-closed-key-behind-a-cache.md)
- [A command died when its standard error was closed](bug-closed-standard-error-ends-a-command.md)
- [With a Janus Leader, `collect` closed a bucket that was still running](bug-collect-closes-a-running-bucket.md)
- [`collect` did not ask early for an imported task at an older Leader](bug-collect-early-is-never-asked.md)
- [`collect` ended if its request was cancelled before its first poll](bug-collect-ends-if-cancelled-at-once.md)
- [`collect --last 2h --to T` closed other hours](bug-collect-ignores-to.md)
- [A Leader stayed full after its sums were collected](bug-collected-sums-keep-the-reserve.md)
- [A collection that gave up left its request](bug-collection-leaves-its-request.md)
- [A collector can pad a short batch, and read it](bug-collector-pads-a-short-batch.md)
- [`collect` polled a Janus Leader outside its path](bug-collector-polls-janus-outside-its-path.md)
- [Commands went by the cache of a node that was cut off](bug-commands-believe-a-cut-node.md)
- [Waiting to confirm a share lost it, if the Helper gave it only once](bug-confirming-loses-a-once-given-share.md)
- [Open: control's memory grows with gaps and selected batches](bug-control-grows-with-gaps.md)
- [Control's memory grew with every result](bug-control-keeps-every-result.md)
- [No batch was released while control's leader could not call another triple](bug-control-leader-misses-a-triple.md)
- [Open: a copied outbox counts twice](bug-copied-outbox-counts-twice.md)
- [One crafted report costs a batch at a foreign Helper](bug-crafted-report-costs-a-bucket.md)
- [A crash lost the counts of refusals that clients had seen](bug-crash-loses-refusals.md)
- [Ctrl-C waited for a name server](bug-ctrl-c-waits-for-a-name-server.md)
- [A line that was cut short counted as a whole one](bug-cut-line-counts-as-whole.md)
- [A Python program that daemonizes after a flush can never flush again, or the flush eats its own sockets' data](bug-daemon-cannot-flush.md)
- [A daemon kept its parent's lock on the queue](bug-daemon-keeps-the-queue-locked.md)
- [One flipped bit spread to every copy of a shard](bug-damage-spreads-by-snapshot.md)
- [A damaged replica kept finished reports in the shared log](bug-damaged-replica-pins-the-shared-log.md)
- [A damaged reply finished a job wrongly](bug-damaged-reply-is-believed.md)
- [One damaged reply became a result that never decrypts](bug-damaged-share-is-stored.md)
- [One flipped bit at the Helper blocked a resent job](bug-damaged-verdict-blocks-its-job.md)
- [A damaged voter that was due to leave kept control on two voters](bug-damaged-voter-blocks-control.md)
- [Under DAP-21, the Leader did not see that its Helper had ended a task](bug-dap-21-end-is-not-seen.md)
- [DAP-21 uploads outlived the Helper's end (the first report)](bug-dap-21-uploads-outlive-the-helpers-end.md)
- [A date without hyphens was read as Unix seconds](bug-date-read-as-seconds.md)
- [Values with one ID were all called accepted](bug-dated-twins-are-both-accepted.md)
- [Ending a task at a Janus 0.9 Helper cost the whole backlog](bug-deactivated-janus-burns-the-backlog.md)
- [One dead address hid the keys of other software](bug-dead-address-hides-keys.md)
- [A sealed batch that could not be released took its sound buckets with it](bug-dead-batch-takes-its-buckets.md)
- [A node with a dead disk was never replaced, and a spare with one was chosen](bug-dead-disk-is-never-replaced.md)
- [The deadline alarm names a time 17 hours after the first reports may be dropped (new in a127c69d)](bug-deadline-alarm-names-a-later-time.md)
- [An asynchronous Janus never confirmed a task](bug-deferring-helper-forgets-the-old-test.md)
- [Nothing counted with a DAP-18 Helper that deferred for long](bug-deferring-helper-never-counts.md)
- [An asynchronous Janus below a path never confirmed a task](bug-deferring-janus-below-a-path.md)
- [A Leader doubted the time without end](bug-deleted-first-tasks-keep-time-in-doubt.md)
- [One upload for a deleted key held up its bucket (partly open)](bug-deleted-key-holds-a-job.md)
- [Deleted tasks used up a partner's limit](bug-deleted-tasks-use-up-the-limit.md)
- [An outbox dates a stored report again after a 429, so it can count twice](bug-delivered-429-counts-twice.md)
- [A distant end freed a partner's limit on tasks](bug-distant-end-frees-the-limit.md)
- [`member drain` never returned](bug-drain-never-returns.md)
- [A drain waited for lanes that could never be founded](bug-drain-waits-for-unfounded-lanes.md)
- [After a lost voter of control was drained, a power cut needed `recover`](bug-drained-voter-then-power-cut.md)
- [A drill once passed through a stall of counting](bug-drill-misses-a-stall-of-counting.md)
- [Drills passed through a stall, and with broken proxies](bug-drills-pass-through-a-stall.md)
- [`--drop-reports` spared the tasks of a partner that could not tell](bug-drop-reports-spares-a-silent-partner.md)
- [A dropped report expired a batch of new ones](bug-dropped-report-expires-a-sized-batch.md)
- [A Helper that dropped every report was sent the backlog](bug-dropping-helper-only-looks-ended.md)
- [Duplicates made a rush look calm](bug-duplicates-end-a-hold.md)
- [Each flush in an outage dated one more value](bug-each-flush-dates-one-more-value.md)
- [`--each` stopped at an expired bucket](bug-each-stops-at-expired.md)
- [A start that is moved back can take in another Leader's reports](bug-earlier-start-spoils-a-moves-bucket.md)
- [A `--lost-at` that was too early released a bucket twice](bug-early-lost-at-releases-twice.md)
- [A moved Leader with an early start took reports for the earlier server's key](bug-early-start-admits-an-earlier-key.md)
- [An empty disk beside an excused voter left control down](bug-empty-disk-recalls-nobody.md)
- [With noise, some empty groups got a median](bug-empty-groups-get-quantiles.md)
- [An empty pod was ready before it held its copies](bug-empty-pod-is-ready-at-once.md)
- [In a full cluster an empty pod passes /readyz at once, so moving to larger volumes takes a lane's majority (gap in 2b85c1fc)](bug-empty-pod-of-a-full-cluster-is-ready.md)
- [An empty POST stated no length](bug-empty-post-states-no-length.md)
- [`task end` after the clocks were put back ended the task hours later](bug-end-after-a-step-back.md)
- [An end at a half-upgraded Helper dropped reports](bug-end-in-a-mixed-helper-drops-reports.md)
- [The Helper's end rejected stored reports that were dated a little ahead](bug-end-rejects-reports-dated-ahead.md)
- [`task end` succeeded while a lane still took uploads](bug-end-returns-before-lanes-hear.md)
- [A Leader without control missed its Helper's end](bug-end-unheard-without-control.md)
- [A Helper that had ended a task seemed to have its lost key again](bug-ended-helper-seems-to-have-its-key.md)
- [An ended partnership kept its alarm](bug-ended-partnership-keeps-its-alarm.md)
- [A follower never ended once a sized task's last batch had expired](bug-ended-sized-task-never-ends.md)
- [An ended task could not get another `keep_results`](bug-ended-task-cannot-keep-results.md)
- [An ended task never heard that the Helper's start was lifted](bug-ended-task-misses-lifted-start.md)
- [Just after `task end`, uploads were refused as `batch_collected`](bug-ended-task-says-collected.md)
- [Ended and withdrawn tasks acknowledged uploads](bug-ended-task-takes-uploads.md)
- [A proxy's error page made a stored upload look untaken](bug-error-page-says-retry.md)
- [An error printed a private key](bug-error-prints-a-private-key.md)
- [The uploads of evicted connections waited for the ledger, charged to nobody](bug-evicted-uploads-wait-uncharged.md)
- [A batch that had expired kept its jobs' places](bug-expired-batch-keeps-its-places.md)
- [The ledger showed an ended batch's younger reports as aggregated](bug-expired-batch-stays-aggregated.md)
- [New reports went into a batch that had expired](bug-expired-batch-takes-new-reports.md)
- [Batches that had expired at the Leader filled the Helper's limit](bug-expired-batches-fill-the-helper.md)
- [A job whose reports had all expired was still sent](bug-expired-job-is-still-sent.md)
- [Expired reports blocked the repair of an unused task](bug-expired-reports-block-repair.md)
- [A `batch_size` batch whose late report has expired at the Helper gets `batchMismatch`, and blocks its follower](bug-expired-sized-batch-blocks-its-follower.md)
- [An expired bucket at Janus 0.9 ends `--each` and a follower](bug-expiry-at-janus-0-9-ends-collect.md)
- [A node with a failed disk was never excused](bug-failed-disk-is-never-excused.md)
- [A test job that always failed held up its task](bug-failed-own-job-holds-the-task.md)
- [Failures that were not about size made `upload` 12 to 100 times slower](bug-failures-starve-bulk-upload.md)
- [`collect --all --once` still exits with 1 for a healthy `batch_size` task if some clients' clocks are fast](bug-fast-clients-fail-a-run-with-once.md)
- [A Helper whose clocks stepped forward released a bucket early](bug-fast-helper-releases-twice.md)
- [A splitsum Helper at format 4 could be sent a fence](bug-fence-after-a-refused-test.md)
- [A stopped upload counted twice if the next file took its name](bug-file-set-aside-counts-twice.md)
- [A task's first backup lost the open bucket](bug-first-backup-loses-the-open-bucket.md)
- [A flush in a signal handler aborted Python](bug-flush-in-a-signal-handler.md)
- [A batch that a follower got from Janus 0.9 cannot be collected again](bug-followed-batch-cannot-be-had-again.md)
- [A follower of a quiet task never reached the present](bug-follower-circles-at-the-expiry.md)
- [A follower on a full pipe ignored SIGTERM](bug-follower-deaf-on-a-full-pipe.md)
- [A follower exited at an end that was later put off](bug-follower-exits-at-a-passing-end.md)
- [A follower skipped closed batches that it could have printed](bug-follower-guesses-what-to-skip.md)
- [With a Janus Leader, a follower whose position had expired waited for ever](bug-follower-hangs-on-foreign-expiry.md)
- [A follower hung if DELETE was forbidden](bug-follower-hangs-without-delete.md)
- [A follower that started inside a long batch searched for hours](bug-follower-inside-a-long-batch.md)
- [A follower judged an expiry by the bucket's age](bug-follower-judges-expiry-by-age.md)
- [A follower kept its old authority](bug-follower-keeps-its-old-authority.md)
- [A follower lost a batch that its own search had closed at a Janus Leader](bug-follower-loses-its-probe.md)
- [Results were dated too early, and rows of CSV lost their heading](bug-follower-misdates-and-mislabels.md)
- [A follower never ended after a `task_interval`](bug-follower-outlives-the-task-interval.md)
- [A follower printed its whole CSV header after half of one](bug-follower-repeats-a-torn-header.md)
- [A killed follower repeated a batch in a file that it could not read](bug-follower-repeats-in-unreadable-file.md)
- [A follower replaced the link that named its position](bug-follower-replaces-a-link.md)
- [A follower slowed with its history](bug-follower-slows-with-its-history.md)
- [A follower stopped at every move of a live task](bug-follower-stops-at-a-move.md)
- [A follower skipped or merged hours beside a batch that never got a result](bug-follower-trusts-an-unfinished-batch.md)
- [A follower waited for good on a batch that had expired at the Helper](bug-follower-waits-on-a-dead-batch.md)
- [A follower waited for ever on the Helper's larger minimum](bug-follower-waits-on-helpers-minimum.md)
- [Open: a forgotten ID counts again under another time](bug-forgotten-id-counts-again.md)
- [Forgotten IDs stayed on disk while they were a small part of a file](bug-forgotten-ids-stay-on-disk.md)
- [A forgotten task came back without `collect_early`, and a day too soon](bug-forgotten-task-loses-collect-early.md)
- [Open: a forgotten task's waiting reports keep their lane's log for good](bug-forgotten-task-pins-a-lanes-log.md)
- [A fork during a flush left the outbox busy](bug-fork-during-a-flush.md)
- [A forked process sharded with its parent's masks](bug-forked-sharders-share-masks.md)
- [Forked workers drew the same report IDs](bug-forked-workers-share-report-ids.md)
- [An import during a step forward of the clocks expired the buckets to come](bug-forward-step-misdates-a-start.md)
- [A pandas table counted its column numbers (the first report)](bug-frame-counts-its-column-numbers.md)
- [A full disk never got rid of a damaged replica](bug-full-disk-keeps-a-damaged-replica.md)
- [One full disk and a power cut stopped two sound nodes](bug-full-disk-stops-recovery.md)
- [A Leader whose disks are full cannot replace a lost voter of control](bug-full-leader-cannot-replace-a-control-voter.md)
- [A voter of control could not catch up on a Leader whose backlog had filled the disks](bug-full-leader-strands-a-control-voter.md)
- [A full Leader's shards spent its reserve each minute](bug-full-leader-writes-each-minute.md)
- [A node with no room agreed to a format that it could not record](bug-full-node-agrees-to-a-format.md)
- [A spare with a full disk was given a lost node's place](bug-full-spare-is-chosen.md)
- [Two reports from the future held a sound hour](bug-future-report-holds-the-hour.md)
- [One 503 showed the Leader a relayed client's address](bug-gateway-error-unmasks-a-relayed-client.md)
- [A retry from a grown copy counted twice](bug-grown-copy-counts-twice.md)
- [Half a line of a UTF-16 file was uploaded](bug-half-a-line-of-utf-16.md)
- [A replica that was harmed under an earlier release passed as sound](bug-harm-from-before-the-upgrade.md)
- [An entry that was held back was logged every 10 ms](bug-held-entry-floods-the-log.md)
- [Withdrawing one task stranded another's reports](bug-held-entry-wedges-a-queue.md)
- [A Helper's clock that held back every job raised no alarm of its own](bug-held-jobs-hide-the-helpers-clock.md)
- [Held junk kept valid reports from being counted](bug-held-junk-starves-valid-reports.md)
- [A task whose link was down stopped the others](bug-held-task-stops-the-others.md)
- [One held partner delayed the other tasks of `collect --all`](bug-held-tasks-hold-up-the-rest.md)
- [With `keep_results`, a Helper deleted a share that its Leader never got](bug-helper-deletes-an-unfetched-share.md)
- [A Helper that started with fast clocks released a bucket early](bug-helper-that-boots-fast-releases-twice.md)
- [A Helper with no key at all got the backlog rejected](bug-helper-without-any-key-burns-the-backlog.md)
- [The Leader missed its Helper's end](bug-helpers-end-goes-unheard.md)
- [Behind a proxy that never passed inquiries, a splitsum Helper was treated as other software](bug-hidden-inquiries-split-counted-job.md)
- [A withdrawal's hold needed room on the disk](bug-hold-has-no-purpose.md)
- [HTTP/2 connections held memory that nobody was charged for](bug-http2-memory-was-not-charged.md)
- [A node whose reads hung stayed in service](bug-hung-reads-go-unnoticed.md)
- [One ID counted in two hours](bug-id-counts-in-two-hours.md)
- [`status` was healthy while the whole Helper was down](bug-idle-leader-misses-helper-outage.md)
- [450 nearly idle HTTP/2 connections shut everyone out](bug-idle-tables-shut-everyone-out.md)
- [An impatient outbox never got its queue over a slow link](bug-impatient-outbox-never-crosses-a-slow-link.md)
- [Importing an edited task said that it had, and changed nothing](bug-import-again-changes-nothing.md)
- [An imported DAP-18 sum could pass 64 bits](bug-imported-sum-can-overflow.md)
- [During an upgrade, one lost disk and one lagging node stopped a triple](bug-inherited-replica-waits.md)
- [An invitation outlived `key rotate-admin`](bug-invitation-outlives-a-rotation.md)
- [An invitation outlived a rotation (the first report)](bug-invitation-outlives-rotation.md)
- [A job was sent after `task pause` had returned](bug-job-follows-a-pause.md)
- [A job that waited for a place was sent after `task pause`](bug-job-leaves-after-a-pause.md)
- [`join` took the name of a running member whose disk hung](bug-join-over-a-hung-disk.md)
- [A burst of junk stopped a task with a batch size](bug-junk-burst-stops-a-sized-task.md)
- [An invalid old report expired a batch of new ones](bug-junk-expires-a-sized-batch.md)
- [Five junk uploads made a quiet task unhealthy](bug-junk-makes-quiet-task-unhealthy.md)
- [After `recover control`, a kept lane held up an hour that was collected meanwhile](bug-kept-lane-hangs-a-collected-hour.md)
- [After a stop, keys were dated by the lagging watermark](bug-key-dated-by-the-watermark.md)
- [Open: a key that is made and lost in one outage costs its reports](bug-key-from-an-outage-is-lost-unseen.md)
- [Open: under DAP-18, the loss of a key that was retired before format 7 goes unseen](bug-key-retired-before-format-7.md)
- [A pod that could not join flooded the audit log](bug-keyless-pod-floods-the-audit.md)
- [A killed `collect` left its request](bug-killed-collect-leaves-its-request.md)
- [A killed follower repeated a batch into a pipe](bug-killed-follower-repeats-into-a-pipe.md)
- [A founding that was killed could not be run again](bug-killed-founding-leaves-a-witness.md)
- [Partly open: an upload that is killed as it exits counts twice](bug-killed-upload-counts-twice.md)
- [A label for each user showed each user's answer (partly open)](bug-label-for-each-user.md)
- [One partner's labels broke `status`](bug-labels-break-status.md)
- [A long `--lag` let full batches expire](bug-lag-outlasts-the-expiry.md)
- [After an outage, a follower kept showing a lapsed token for ten minutes](bug-lapsed-token-gets-503.md)
- [A thousand nodes with one connection each took less than in 0.3.0](bug-largest-loads-fall-short.md)
- [A Leader that returns to release its last batches takes the task again after a Helper's restore](bug-last-batches-token-undoes-a-third-move.md)
- [A step of the Leader's clocks that lasted ten minutes released a running bucket](bug-lasting-clock-step-seals-early.md)
- [A paused node carried out an admin call long after its command had finished](bug-late-admin-call.md)
- [A move that was confirmed after its start cost both Leaders a bucket](bug-late-confirmation-spoils-a-moves-bucket.md)
- [A late copy of a test job spoiled its bucket](bug-late-own-job-spoils-its-bucket.md)
- [After a move back, a late report spoiled the other Leader's batch](bug-late-report-after-a-move-back.md)
- [A paused node revived a request that its collector had withdrawn](bug-late-request-outlives-withdrawal.md)
- [A late admin call undid a partner's pause](bug-late-resume-undoes-a-partners-pause.md)
- [A late `token revoke` ended the token that replaced it](bug-late-revoke-ends-the-new-token.md)
- [After `recover control`, a late token rotation locked its user out](bug-late-rotation-after-recover.md)
- [A rotation that arrived late replaced the token of a later one](bug-late-rotation-locks-out.md)
- [A Leader could not repair the new types (the first report)](bug-leader-cannot-repair-new-types.md)
- [A Leader acknowledged uploads for buckets that its Helper had dropped](bug-leader-takes-uploads-for-dropped-buckets.md)
- [The ledger called a bucket collected beside counts from before that](bug-ledger-calls-old-counts-collected.md)
- [A page that Firefox had left kept the outbox busy](bug-left-page-keeps-the-outbox-busy.md)
- [A leftover `.new` file brought back a revoked token](bug-leftover-file-revives-a-token.md)
- [A leftover offer outlived its task's withdrawal](bug-leftover-offer-outlives-withdrawal.md)
- [After a Leader's restore, lifting a task's start stopped all counting](bug-lifted-start-hides-a-restore.md)
- [`task link` asked for no backup](bug-linked-token-asks-for-no-backup.md)
- [With `--dir`, a lag could outlast the expiry](bug-local-lag-outlasts-the-expiry.md)
- [A lone report that the Helper refused held its batch](bug-lone-refused-report-holds-batch.md)
- [A long job's timeout grew without end](bug-long-job-timeout-has-no-cap.md)
- [A long loan of the log never arrived](bug-long-loan-never-arrives.md)
- [A result that took over 15 s to download never arrived](bug-long-result-on-a-slow-link.md)
- [A longer `ends_after` was ignored](bug-longer-ends-after-is-ignored.md)
- [Open: after a `recover` that lost nothing, no batch begins for five minutes](bug-lossless-recover-stops-sized-task.md)
- [Open: a lost bucket holds its reports](bug-lost-bucket-holds-its-reports.md)
- [Open: a lost cluster that runs again can release a bucket twice](bug-lost-cluster-runs-again.md)
- [Open: reports wait while every inquiry is lost](bug-lost-inquiries-hold-reports.md)
- [Under DAP-21, or with Janus 0.9, a lost key got the backlog rejected](bug-lost-key-burns-a-later-drafts-backlog.md)
- [Draining a dead node filled the other triple's disks](bug-lost-node-spends-the-reserve.md)
- [A lost or old segment brought cut entries back](bug-lost-segment-revives-cut-entries.md)
- [A snapshot of one machine undid commits (partly open)](bug-machine-snapshot-undoes-commits.md)
- [Many commands at once crawled](bug-many-proposals-crawl.md)
- [Reports stayed held if a verify key was mended after the task's end](bug-mend-after-the-interval-holds-reports.md)
- [Misleading errors of connections](bug-misleading-errors-of-connections.md)
- [Deleting the empty `scratch` folder stopped every replica](bug-missing-scratch-stops-replicas.md)
- [A snapshot whose folder was missing was retried without end](bug-missing-snapshot-is-sent-for-ever.md)
- [A witness that had gone from `keys` counted as none](bug-missing-witness-in-keys-counts-as-none.md)
- [An old copy laid over new files was taken for a failing disk](bug-mixed-log-taken-for-failing-disk.md)
- [A month was 30.44 days, and weeks began on Thursday](bug-month-is-no-calendar-month.md)
- [A task that moved after old copies escaped their stop](bug-move-after-old-copies-is-short.md)
- [After a move back, both Leaders could count reports](bug-move-back-leaves-two-leaders.md)
- [A move whose start falls in a Helper's outage costs both Leaders a bucket](bug-move-during-an-outage-spoils-a-bucket.md)
- [Two commands took a move for a fault](bug-move-passes-for-a-fault.md)
- [`task move` passed `--max-tasks`](bug-move-passes-max-tasks.md)
- [A move skipped the agreement's terms (the first report)](bug-move-skips-the-agreements-terms.md)
- [`task move` skipped the agreement's terms](bug-move-skips-the-terms.md)
- [A move filled the receiver's disk](bug-move-spends-the-reserve.md)
- [A move on to other software does not shut the earlier Leader out](bug-move-to-other-software-leaves-two-leaders.md)
- [Open in part: an upload for a key that is gone is acknowledged during a Helper's move](bug-moved-helper-loses-cached-keys.md)
- [A node that was moved to another machine and back lost acknowledged reports](bug-moved-node-comes-home.md)
- [A pod that came up in another zone left two of control's voters in one zone](bug-moved-pod-leaves-two-voters-in-a-zone.md)
- [A moved task could not get `keep_results`](bug-moved-task-cannot-keep-results.md)
- [A task that moved to a new splitsum cluster lost the reports of clients with saved keys (partly open)](bug-moved-task-loses-cached-keys.md)
- [A moved task lost `collect_early`](bug-moved-task-loses-collect-early.md)
- [Nanoseconds counted as milliseconds (the first report)](bug-nanoseconds-count-as-milliseconds.md)
- [Go's HTTP/2 client lost an upload when a window narrowed](bug-narrowed-window-resets-go.md)
- [`partner collectors` asked for no backup](bug-new-collector-asks-for-no-backup.md)
- [A moved Helper's first key is refused if the old one had its ID](bug-new-helpers-first-key-is-refused.md)
- [A new key under a lost key's ID got the backlog rejected (partly open)](bug-new-key-under-a-lost-id-burns-the-backlog.md)
- [The limits on new tasks stranded tasks of 0.7.0](bug-new-limits-strand-older-tasks.md)
- [A busy node closed a new proxy whose requests were whole](bug-new-proxy-is-closed.md)
- [`task import --never-ran-elsewhere` ignored the file's `starts_at`](bug-new-task-ignores-its-start.md)
- [Each new task read every partner](bug-new-task-reads-every-partner.md)
- [The advice for a new upload made a retry count twice](bug-new-upload-advice-counts-the-retry-twice.md)
- [A new watcher sealed a held hour in the middle of a rush](bug-new-watcher-ends-a-hold.md)
- [After `recover control`, the newest disks were called old copies](bug-newest-disks-after-recover-control-raise-an-alarm.md)
- [Putting the newest disks back halted control](bug-newest-disks-halt-control.md)
- [With six nodes, following `status` halted control (partly open)](bug-newest-disks-halt-six-nodes.md)
- [Overlapping runs of `--next` each printed the same batch](bug-next-repeats-a-batch.md)
- [`--next` skipped a batch that it could not print](bug-next-skips-unprinted-batch.md)
- [After a Leader's restore, a job that had begun could not be cancelled](bug-no-cancellation-after-a-restore.md)
- [A client could not connect over a round trip of 2 s](bug-no-connection-over-a-long-queue.md)
- [A cluster had no time after `recover`](bug-no-time-after-recover.md)
- [One node that the Helper's proxy refused blocked every hour](bug-node-refused-by-proxy-blocks-hours.md)
- [One node that could not reach the Helper blocked every hour](bug-node-without-helper-blocks-hours.md)
- [The Leader forgot a key that clients had built in](bug-old-built-in-key-is-forgotten.md)
- [A command of 0.4.0 failed at format 5, but had taken effect](bug-old-command-fails-but-acts.md)
- [After old copies, a new key took a lost key's ID](bug-old-copies-reuse-a-key-id.md)
- [An old disk made a node forget whom to trust](bug-old-directory-replaces-newer-pins.md)
- [Old copies of every disk were served as the present](bug-old-disks-after-a-reboot.md)
- [The `join` of 0.4.0 succeeded at format 5, and the node was then shut out](bug-old-join-succeeds-and-is-shut-out.md)
- [After its first week, a Leader acknowledged reports for an earlier server's key](bug-old-key-is-taken-after-a-week.md)
- [A node restored from an old backup of its keys trusted nobody](bug-old-keys-backup-trusts-nobody.md)
- [A leader on 0.4.0 sends a damaged snapshot again and again](bug-old-leader-resends-a-damaged-snapshot.md)
- [A node of 0.4.0 ignored a repair of `collect_early`](bug-old-node-ignores-a-repair-of-collect-early.md)
- [An old number took a new batch in Python, and after `--all`](bug-old-number-in-python-takes-a-new-batch.md)
- [An old number took a new batch at a Leader of other software](bug-old-number-takes-a-new-batch.md)
- [An old poll cleared the record of a lost key](bug-old-poll-clears-a-lost-key.md)
- [After any recovery, one 409 could spoil a batch](bug-old-recover-lets-a-409-spoil-a-batch.md)
- [An old restore reset sums after an upgrade](bug-old-restore-wipes-sums-after-an-upgrade.md)
- [An old restore of an earlier Leader wiped the Helper's sums](bug-old-restore-wipes-sums-in-a-move.md)
- [A retry after 30 days counted twice](bug-old-unfinished-upload-is-forgotten.md)
- [Partly open: a Helper's backup from before a hand-over locks the new Leader out](bug-older-backup-locks-a-new-leader-out.md)
- [A checkpoint loaded the state of the one before](bug-older-state-in-checkpoint.md)
- [`--once` always failed for a `batch_size` task at other software](bug-once-always-fails-at-a-foreign-sized-task.md)
- [`--once` misjudged a filling task](bug-once-misjudges-a-filling-task.md)
- [`collect --all --once` never ended beside a busy `batch_size` task](bug-once-never-ends.md)
- [One 400 counted as a passed test](bug-one-400-passes-the-test.md)
- [One bad header failed every upload on a proxy's connection](bug-one-bad-header-fails-a-proxy.md)
- [One HTTP/2 connection stalled a whole node](bug-one-connection-stalls-a-node.md)
- [One empty share cost a Janus Leader's whole job](bug-one-empty-share-costs-a-janus-job.md)
- [One job that always gets 500 holds up its task in that lane](bug-one-failing-job-stalls-its-lane.md)
- [One fast clock at a Helper blocked a selected batch](bug-one-fast-clock-admits-the-future.md)
- [A client encrypted both shares to one key](bug-one-key-for-both-shares.md)
- [One partner's labels broke `status` (the first report)](bug-one-partners-labels-break-status.md)
- [One failed read at a start dropped the shared log](bug-one-read-error-drops-the-shared-log.md)
- [One passing refusal by the Helper reached collectors as final](bug-one-refusal-is-final.md)
- [One address of the Helper's that answered 4xx stopped the counting](bug-one-refusing-helper-address.md)
- [One restore raised `cluster_restored` again after `task recover`](bug-one-restore-raises-two-alarms.md)
- [One voter's slow disk slows a `batch_size` task (open)](bug-one-slow-disk-throttles-a-sized-task.md)
- [One stalled stream cut its neighbours](bug-one-stalled-stream-cuts-its-neighbours.md)
- [One slow snapshot held up every other](bug-one-thread-verifies-all-snapshots.md)
- [A retry beside a running orphan still counted twice](bug-orphan-goes-unseen.md)
- [Partly open: a retry of an orphaned upload counts twice](bug-orphaned-upload-counts-twice.md)
- [The other operator can cost acknowledged reports](bug-other-operator-costs-reports.md)
- [Other piped input passed for a retry](bug-other-piped-input-passes-for-a-retry.md)
- [Open: other software can cost reports](bug-other-software-costs-reports.md)
- [After a Leader's outage, new reports went into a batch that had expired at the Helper (partly open)](bug-outage-fills-an-expired-batch.md)
- [An outage could outlast `max_report_age` with no warning](bug-outage-gives-no-deadline.md)
- [An outage of the Helper can look like a move](bug-outage-looks-like-a-move.md)
- [An outage slowed the next batch of `collect --all`](bug-outage-slows-the-next-batch.md)
- [An outbox deleted its queue at a restored Leader](bug-outbox-after-a-restore.md)
- [One damaged value blocked an outbox](bug-outbox-blocked-by-one-value.md)
- [An outbox dated its values while the Leader was down](bug-outbox-dates-during-an-outage.md)
- [An outbox dropped a value that was an hour early](bug-outbox-drops-a-value-an-hour-early.md)
- [The outbox gave a value up after an unknown outcome and then a 413](bug-outbox-drops-after-502-and-413.md)
- [An outbox never recovered from the deletion of its folder](bug-outbox-folder-is-cleared.md)
- [An outbox sent nothing from a full disk](bug-outbox-on-a-full-disk.md)
- [An outbox paused for ever after a `task_interval`](bug-outbox-outlives-the-task-interval.md)
- [A power cut during `record` deleted the value before it](bug-outbox-power-cut-in-a-record.md)
- [An outbox's reserve held no room on a disk that compresses](bug-outbox-reserve-holds-no-room.md)
- [A device that slept during a flush lost its queue](bug-outbox-sleeps-during-a-flush.md)
- [One flush on a wrong clock lost the queue](bug-outbox-with-a-wrong-clock.md)
- [Disks filled sooner than the outlook of `status` said](bug-outlook-leaves-out-the-log.md)
- [Partly open: overload and deadlines give no warning](bug-overload-and-deadlines-give-no-warning.md)
- [Uploads that fail under overload (partly open)](bug-overload-resets-browsers.md)
- [Fixed: overtaken junk fills the disks](bug-overtaken-junk-fills-the-disks.md)
- [`key rotate-collector a --credential FILE` gives FILE's holder tasks that never had that credential](bug-own-credential-takes-other-tasks.md)
- [Open: a padded batch shows a measurement](bug-padded-batch-shows-a-measurement.md)
- [A page could not read a full node's 503](bug-page-cannot-read-a-503.md)
- [The status page lost its history when a node restarted](bug-page-drops-partial-samples.md)
- [After a restore, the status page shows a lost bucket as `expired` with 0 stored](bug-page-hides-a-restores-loss.md)
- [A page could not check its clock against a Leader that answers no probe](bug-page-on-a-slow-clock-at-an-older-leader.md)
- [The status page showed what it did not know as fact](bug-page-shows-unknown-as-known.md)
- [A passed test outlived a wrong repair of the Helper](bug-passed-test-outlives-repair.md)
- [A paused node took a revoked token](bug-paused-node-takes-a-revoked-token.md)
- [A paused node took a revoked token (the first report)](bug-paused-node-takes-revoked-token.md)
- [A paused task's old reports stayed queued](bug-paused-task-keeps-old-reports.md)
- [A paused task stopped other uploads for good](bug-paused-task-stops-the-others.md)
- [A gateway's error put the Helper's token into logs](bug-peer-error-logs-token.md)
- [A routine rotation let an earlier Leader spoil batches](bug-peer-rotation-readmits-old-leader.md)
- [`restore` called a piped backup damaged](bug-piped-backup-is-called-damaged.md)
- [A pipeline whose first runs had a fast clock silently skips a later task's first batches (partly open)](bug-pipeline-born-on-a-fast-clock-skips-batches.md)
- [After a run on a fast clock, `collect --all` left out a new task's first batches](bug-pipeline-on-a-fast-clock-skips-hours.md)
- [Lead: a selected batch seems to keep its places after an expiry](bug-places-held-after-an-expiry.md)
- [A planned end that passed in an outage took effect late](bug-planned-end-passes-in-an-outage.md)
- [A replaced pod never joined from another zone](bug-pod-in-another-zone.md)
- [`recover` could not succeed under the manifest (partly open)](bug-pods-cannot-be-recovered.md)
- [Pods with public addresses never founded a cluster](bug-pods-with-public-addresses.md)
- [A power cut in a move waited for an unrelated spare](bug-power-cut-in-a-move-needs-recover.md)
- [A power cut while groups were founded cost two minutes](bug-power-cut-while-founding.md)
- [A node that had missed a seal cleared an outbox's date](bug-probe-from-a-stale-cache.md)
- [`task propose` made the collector's private key on the Leader](bug-proposal-makes-the-collectors-key.md)
- [A proposed or imported task could pass the limit on open sums](bug-proposal-skips-the-limit-on-sums.md)
- [Proposing or accepting a task again with a new token said that it had, and changed nothing](bug-propose-again-changes-nothing.md)
- [Ordinary proxies were charged until the port was full](bug-proxies-were-overcharged.md)
- [A proxy in use was closed beside stalled strangers](bug-proxy-is-taken-for-a-hoarder.md)
- [Behind nginx, `upload` called a counted DAP-09 report `refused`](bug-proxy-s-retry-looks-like-a-refusal.md)
- [Ordinary forms of `HTTPS_PROXY` were ignored](bug-proxy-variable-is-dropped-in-silence.md)
- [`--prune` ended another collector's tasks](bug-prune-ends-another-collectors-tasks.md)
- [The new `task apply --prune` cannot replace a task at `--max-tasks` through a node of 0.6.0](bug-prune-finds-no-room-before-the-upgrade.md)
- [Python counted whatever converted to a number](bug-python-takes-whatever-converts.md)
- [A quiet proxy's HTTP/2 connection was cut off after 40 s](bug-quiet-proxy-is-cut-off.md)
- [Following quiet tasks slowed every batch](bug-quiet-tasks-slow-every-batch.md)
- [A triple that was down was given to spares, and then waited for strangers](bug-quorumless-triple-is-moved.md)
- [A range of times was read as a time with an offset](bug-range-read-as-an-offset.md)
- [Open: rare stalls and ceilings](bug-rare-stalls-and-ceilings.md)
- [A spell of 429s cost an outbox its queue (partly open)](bug-rate-limit-costs-an-outbox-its-queue.md)
- [A reboot 35 s after a death stopped groups](bug-reboot-after-35-s-stops-groups.md)
- [A reboot just as the excuse fell due](bug-reboot-as-the-excuse-falls-due.md)
- [Three waits that only the operator ends](bug-rebooted-voter-waits-for-a-silent-one.md)
- [A node that had rebuilt a replica with a bad inode never started again](bug-rebuilt-node-never-starts-again.md)
- [The end of a recall could undo a commit](bug-recall-ends-before-a-sync.md)
- [A recall of excused voters undid commits](bug-recall-undoes-a-commit.md)
- [`recover` as root left a node that could not start](bug-recover-as-root.md)
- [`recover` asked too few nodes](bug-recover-asks-too-few-nodes.md)
- [`recover` believed lists that left nodes out](bug-recover-believes-short-lists.md)
- [`recover` refused groups that were down for good](bug-recover-counts-excused-voters.md)
- [`recover` on a damaged survivor deleted the sound one](bug-recover-forces-a-damaged-replica.md)
- [`recover` on control shut out the nodes that had joined since](bug-recover-forgets-joins.md)
- [`recover` overruled a running node that had joined while this one was down](bug-recover-ignores-a-newcomer.md)
- [In a pod, `recover --all` could not be previewed](bug-recover-in-a-pod-has-no-preview.md)
- [`recover` overruled a survivor that had gone on alone and rebooted](bug-recover-overrules-a-stranded-survivor.md)
- [After `recover`, other software refused a job for good](bug-recover-stalls-a-sized-task.md)
- [`recover` under load withheld every open hour](bug-recover-under-load-withholds-hours.md)
- [After `recover` on a node that was catching up, its lanes never freed their logs](bug-recover-while-catching-up.md)
- [A recovered control used its numbers again](bug-recovered-control-reuses-numbers.md)
- [Control stayed held after `recover control`](bug-recovered-control-stays-held.md)
- [A recovered Helper forgets a release](bug-recovered-helper-forgets-a-release.md)
- [A recovery waited for a learner that would never answer](bug-recovery-waits-for-a-removed-learner.md)
- [A cluster that is founded again loses a new task's reports for its cached key](bug-refounded-cluster-loses-cached-keys.md)
- [A lane's refusal was sent before it was written](bug-refusal-replied-before-written.md)
- [A proxy's refusal split a job that the Helper had counted](bug-refusal-splits-counted-job.md)
- [Some refused uploads were in no metric or alarm](bug-refusals-missing-from-metrics.md)
- [One refused file blocked every longer one](bug-refused-file-blocks-every-longer-one.md)
- [A password that the proxy refused was tried for ever](bug-refused-proxy-password-is-tried-for-ever.md)
- [A test job that a proxy refuses is taken for an answer](bug-refused-test-taken-for-an-answer.md)
- [A refusing address hid a slow Helper's new key](bug-refusing-address-hides-a-slow-helpers-key.md)
- [New lanes hid those that `recover` had left out](bug-regrown-lanes-hide-the-missing-ones.md)
- [Rejected reports filled a Helper's memory](bug-rejected-reports-fill-a-helper.md)
- [A task that was launched again after old copies released a short total](bug-relaunch-after-old-copies-is-short.md)
- [A relaunched `batch_size` task counted nothing](bug-relaunched-batch-size-task-stalls.md)
- [A relay could make a counted report look unsent](bug-relay-forges-retry.md)
- [Behind a relay, a counted report was called refused](bug-relay-retry-looks-like-a-refusal.md)
- [Behind the manual's relay, one silent node failed a third of all uploads](bug-relay-waits-on-a-silent-node.md)
- [`releases` showed another partner's batch (the first report)](bug-releases-shows-another-partners-batch.md)
- [`releases` showed another partner's batch](bug-releases-shows-anothers-batch.md)
- [Behind nginx, a report that was made again counted twice](bug-remade-report-counts-twice.md)
- [`member remove` was refused because of the wait that it was to end](bug-removal-refused-for-its-own-wait.md)
- [A killed `member remove a b` could not be run again](bug-remove-cannot-be-run-again.md)
- [A removed collector still got results](bug-removed-collector-gets-results.md)
- [Open: a stolen node has the authority's key](bug-removed-node-keeps-the-authority.md)
- [`partner remove` left deleted tasks at the Helper](bug-removed-partner-keeps-deleted-task.md)
- [A repair let a bucket be released twice](bug-repair-allows-early-release.md)
- [The sample for a repair missed most reports](bug-repair-sample-misses-most-reports.md)
- [A repaired task's public file could not be renewed after a rotation](bug-repaired-file-cannot-be-renewed.md)
- [A task stays paused after a repair, if every inquiry gets 5xx](bug-repaired-helper-stays-paused.md)
- [After a Leader's restore, repeating `task propose` made another task](bug-repeated-proposal-makes-another-task.md)
- [After a restore, repeating `key rotate-collector --credential` revokes the token for only one task](bug-repeated-rotation-misses-other-tasks.md)
- [One repeated upload a second stopped a follower](bug-repeats-hold-a-follower.md)
- [A flood of repeats stalled counting on a slow index](bug-repeats-stall-a-slow-index.md)
- [A replaced token outlived its overlap](bug-replaced-token-keeps-working.md)
- [The time of a reply depended on its noise](bug-reply-time-shows-the-noise.md)
- [A report amid junk never overtook it](bug-report-amid-junk-never-overtakes.md)
- [A WebSocket request through haproxy failed the other uploads on its connection](bug-reset-of-an-unopened-stream.md)
- [Open in part: a restarted Helper holds its newest batches for ten minutes](bug-restarted-helper-withholds-ended-hours.md)
- [A node that starts while it cannot call control's triple held every hour](bug-restarted-node-misses-control.md)
- [A node that had just started took a report that was too old](bug-restarted-node-takes-an-old-report.md)
- [Restarts of one node added up to a lag that passed for a step of the clocks](bug-restarts-of-one-node-stop-time.md)
- [A second restore, on right clocks, stalled for good](bug-restore-again-on-right-clocks-stalls.md)
- [A Helper ignored its Leader's restore ahead of a move](bug-restore-ahead-of-a-move-mismatches.md)
- [A Leader that was restored just before a move lost its open bucket](bug-restore-at-a-move-mismatches.md)
- [Open: a restore costs a `batch_size` task its uncollected batches, and a day](bug-restore-costs-a-sized-task.md)
- [A restore from a pipe failed (the first report)](bug-restore-from-a-pipe.md)
- [A restore on fast clocks closed 30 days at the healthy Leader](bug-restore-on-fast-clocks-closes-the-leader.md)
- [A restore renewed `keep_results`](bug-restore-renews-keep-results.md)
- [A restore revived a revoked token](bug-restore-revives-a-revoked-token.md)
- [A restore left open a bucket that could never match](bug-restore-strands-a-bucket-that-was-ahead.md)
- [A power cut after one disk's restore halted control](bug-restore-then-power-cut-halts.md)
- [A restore undid a repair](bug-restore-undoes-a-repair.md)
- [A restored cluster's first pod could never join again](bug-restored-first-pod-never-joins.md)
- [Open: a Helper's restore drops the healthy Leader's counted reports](bug-restored-helper-costs-counted-reports.md)
- [A restored Helper let an earlier Leader in until it heard the new one](bug-restored-helper-hears-old-leader-first.md)
- [A restored Helper kept an agreement's only deleted task](bug-restored-helper-keeps-deleted-task.md)
- [A restored Helper let an earlier Leader in again](bug-restored-helper-readmits-old-leader.md)
- [A Helper that was restored from before a move back rejected the backlog](bug-restored-helper-rejects-a-returned-leaders-backlog.md)
- [Open: a restored Helper withholds every new batch if its backup is over two minutes old (a regression from 0.6.0)](bug-restored-helper-withholds-new-batches.md)
- [A restored Leader whose start had been put off took the task again](bug-restored-late-leader-takes-the-task-again.md)
- [A result that stalled late hung `collect`](bug-result-that-stalls-late-hangs-collect.md)
- [A resumed upload never fetched the new key](bug-resume-keeps-a-closed-key.md)
- [A resumed upload called counted lines refused](bug-resumed-upload-calls-counted-lines-refused.md)
- [A retired key was lost unseen](bug-retired-key-is-lost-unseen.md)
- [A retry under another path counted twice](bug-retry-after-a-deployment-counts-twice.md)
- [A retry beside a stopping upload counted twice](bug-retry-beside-a-stopping-upload.md)
- [After a Helper's restore, a Leader that restarts undoes a move back by token (tester fixc, ec11c23b)](bug-returning-leader-undoes-a-move-back.md)
- [Open: a reused key ID holds sound reports](bug-reused-key-id-holds-sound-reports.md)
- [New tasks took a revoked collector's token](bug-revoked-collector-token-returns.md)
- [A revoked token outlived the last task that had it](bug-revoked-token-outlives-a-deleted-task.md)
- [A command that root ran took `admin.toml` from the node's user](bug-root-takes-the-profile.md)
- [A directory with a roster and no pins did not survive its encoding](bug-roster-read-as-pins.md)
- [A follower's rotated record got a batch twice](bug-rotated-record-repeats.md)
- [Rotating again with no overlap did nothing, and said that it had](bug-rotating-again-does-nothing.md)
- [A shared credential's rotation, cut short twice, left tasks behind](bug-rotation-cut-short-twice.md)
- [Rotating the record ended the follower](bug-rotation-ends-the-follower.md)
- [A rotation froze a move's start](bug-rotation-freezes-a-moves-start.md)
- [`key rotate-collector --credential` locked collectors out](bug-rotation-locks-collectors-out.md)
- [Open: rotation stops at 200 keys](bug-rotation-stops-at-200-keys.md)
- [A Helper with many keys stayed on a lost key's ID](bug-rotation-takes-a-lost-keys-id.md)
- [A hung Helper used up a Leader's files](bug-round-at-a-hung-helper.md)
- [A saturated relay kept one thread](bug-saturated-relay-keeps-one-thread.md)
- [Removing drained nodes failed uploads](bug-scaling-down-fails-uploads.md)
- [A second hand-over after a restore can strand the new Leader's waiting reports](bug-second-hand-over-strands-a-backlog.md)
- [A second `--input` dropped the first](bug-second-input-drops-the-first.md)
- [Behind a cache, a second refusal brought a closed key back](bug-second-refusal-brings-the-old-key-back.md)
- [Open: a second restore on slow clocks passes for an earlier one](bug-second-restore-on-slow-clocks-stalls.md)
- [A second restore of a Leader stalled for good](bug-second-restore-stalls-for-good.md)
- [A second swap of a key got the backlog rejected](bug-second-swap-of-a-key-burns-the-backlog.md)
- [An upgrade that was taken back and made again stopped the cluster](bug-second-upgrade-freezes-groups.md)
- [Open: control replaces no second lost voter](bug-second-voter-is-not-replaced.md)
- [A job that had just expired overfilled a batch](bug-seed-overfills-a-batch.md)
- [Giving the outgoing Leader the new token got its reports rejected](bug-shared-token-burns-live-reports.md)
- [Open: keys and shares can reach swap](bug-shares-can-reach-swap.md)
- [A short hour keeps a follower's doubt, so a second spell of 404s skips live hours](bug-short-hour-keeps-a-followers-doubt.md)
- [Bulk uploads of very short reports took several times their size](bug-short-reports-take-memory.md)
- [A short upload never said how to resume](bug-short-upload-never-says-how-to-resume.md)
- [One node with bad links stopped all counting](bug-sick-node-keeps-the-lead.md)
- [A harmless signal failed `record`](bug-signal-fails-record.md)
- [No spare stepped in while control's lead kept changing](bug-silence-timed-afresh-by-each-leader.md)
- [Six pods founded two clusters](bug-six-pods-found-two-clusters.md)
- [A task with a batch size stalled after a refusal](bug-sized-task-stalls-after-a-refusal.md)
- [A task with a batch size stalled after a restart](bug-sized-task-stalls-after-a-restart.md)
- [Cases that skip a day could not be set up on a busy machine](bug-skipped-days-need-spare-cores.md)
- [A call that was under way outlived `key reset-admin`](bug-slow-call-outlives-a-reset.md)
- [A slow client never replaced a Helper's lost key](bug-slow-client-keeps-a-lost-key.md)
- [After a run on a slow clock, `collect --all` started a new task in the far past](bug-slow-clock-holds-a-new-task.md)
- [A clock that was three days slow passed the probe](bug-slow-clock-passes-the-probe.md)
- [Slow handshakes beside a refusing address stalled counting](bug-slow-handshakes-beside-a-refusing-address.md)
- [A slow Helper or a narrow link made the backlog grow without end](bug-slow-helper-collapses.md)
- [A slow Helper's keys were never reviewed](bug-slow-helper-hides-its-keys.md)
- [A slow Helper never finished a large job](bug-slow-helper-never-finishes-a-large-job.md)
- [A slow Helper never counted as a witness of the time](bug-slow-helper-never-gives-its-time.md)
- [A slow Helper that vouches never got its share through](bug-slow-helper-never-vouches-for-its-share.md)
- [One node's slow `keys_dir` slowed the whole cluster](bug-slow-keys-disk-slows-the-cluster.md)
- [Open: some slow nodes are never called sick](bug-slow-node-is-never-called-sick.md)
- [A slow reply showed the Leader a relayed client's address](bug-slow-reply-unmasks-a-relayed-client.md)
- [A share that took the Helper over 20 s never came](bug-slow-share-never-comes.md)
- [A slowly filling `batch_size` batch of long vectors stops for good at the Helper's new cap on sums](bug-slow-sized-batch-never-fills.md)
- [Slow uploads were refused beside idle connections](bug-slow-upload-refused-beside-idle-connections.md)
- [A Helper whose clock was behind kept the Leader's time behind for good](bug-slow-witness-keeps-time-behind.md)
- [A small pool fell behind an idle node](bug-small-pool-falls-behind.md)
- [`upload` did not get past a proxy's limit below 512 KB](bug-small-size-limit-stops-upload.md)
- [A snapshot from before the upgrade undid commits](bug-snapshot-from-before-the-upgrade.md)
- [A node refused uploads for a start that had been lifted](bug-stale-node-refuses-lifted-start.md)
- [A job whose body stalled got a status that Janus takes as final](bug-stalled-job-gets-a-final-408.md)
- [Stalled strangers got bulk uploads a 503](bug-stalled-strangers-cause-503s.md)
- [Open: without spare cores, a paused task still stops other uploads](bug-starved-checkpoints-stop-uploads.md)
- [An overloaded Leader stored uploads only for senders that had left](bug-starved-leader-stops-accepting.md)
- [`status` was healthy while a restarted node was far behind](bug-status-is-healthy-beside-a-laggard.md)
- [The status page misled in five ways](bug-status-page-misleads.md)
- [A step of the clocks after an outage expired a batch](bug-step-after-an-outage-expires-a-batch.md)
- [Fixed: step forward expires a filling batch](bug-step-forward-expires-a-filling-batch.md)
- [A brief step forward of the clocks stopped rotation](bug-step-forward-stops-rotation.md)
- [A step of the clocks misdated a token's overlap and a task's end](bug-step-misdates-an-overlap.md)
- [SIGTERM cut off a slow upload](bug-stop-cuts-a-slow-upload.md)
- [Stopping `collect` destroyed a batch at a Janus Leader](bug-stopped-collect-deletes-a-foreign-result.md)
- [A stopped upload counted twice if another part of its file went first](bug-stopped-part-of-a-file-counts-twice.md)
- [A stopped upload's state outlives its file for good: a later batch exits with 0 and counts nothing](bug-stopped-upload-swallows-a-later-batch.md)
- [Nodes at new addresses exited, and a name on loopback formed no cluster](bug-stored-address-outlives-its-name.md)
- [Any client could fill the log](bug-strangers-fill-the-log.md)
- [Strangers that stall starved bulk uploads (partly open)](bug-strangers-starve-bulk-uploads.md)
- [A stripped header turned held reports into rejected ones](bug-stripped-header-rejects-held-reports.md)
- [Behind a proxy that strips headers, a mistyped verify key costs reports](bug-stripped-headers-hide-a-wrong-key.md)
- [A follower whose disk hung held a proposal until its deadline](bug-stuck-follower-holds-a-proposal.md)
- [A proxy's success was taken for the Leader's](bug-success-page-taken-for-dap.md)
- [A new Leader's restore dropped the earlier Leader's sums](bug-successors-restore-wipes-earlier-buckets.md)
- [Open: a task outlasts only 127 restores of its partner](bug-task-outlasts-only-127-restores.md)
- [A case ran `task recover` before the alarm that it answers](bug-task-recover-before-its-alarm.md)
- [`task recover` of one task dropped the reports of others](bug-task-recover-hits-other-tasks.md)
- [`task recover` made control's replicas differ beside 0.6.0](bug-task-recover-splits-a-mixed-control.md)
- [Launched tasks skipped the limit on open sums](bug-taskprov-skips-the-limit-on-sums.md)
- [Tasks without an agreement were confirmed one at a time](bug-tasks-are-confirmed-slowly.md)
- [Some tests failed now and then](bug-tests-that-failed-on-a-busy-machine.md)
- [Planning a further move with a fresh token let the first Leader back in](bug-third-leader-readmits-the-first.md)
- [A tight disk was never rebuilt](bug-tight-disk-is-never-rebuilt.md)
- [The timing check could miss a difference of 2%](bug-timing-check-misses-a-difference.md)
- [A follower exited if its token was replaced before its first poll](bug-token-replaced-before-first-poll.md)
- [A file that was cut short during an upload gave half a line](bug-truncated-input-sends-half-a-line.md)
- [Two followers on one position wrote each batch twice](bug-two-followers-on-one-position.md)
- [A superseded machine that still ran deposed its replacement without end](bug-two-incarnations-depose-each-other.md)
- [Two tasks shared their files and credential](bug-two-names-share-their-files.md)
- [Two old disks undid a commit that their leader had not synced, in the model only](bug-two-old-disks-undo-an-unsynced-commit.md)
- [Two states of the metadata could share a version](bug-two-states-share-a-version.md)
- [A Leader could not repair two vector types](bug-two-types-cannot-be-repaired.md)
- [After a zone's outage, groups kept two voters in one zone](bug-two-voters-stay-in-one-zone.md)
- [Going back to a collector's earlier token leaves the revoked one in the agreement](bug-undone-rotation-keeps-its-token.md)
- [After old copies of different ages, later hours gave no result](bug-uneven-copies-hang-later-hours.md)
- [After old copies of different ages, a new task took a forgotten task's key](bug-uneven-copies-spoil-a-new-task.md)
- [Unfilled batches of other software stopped a task at the Helper](bug-unfilled-batches-stop-the-helper.md)
- [Partly open: an upload is taken for a Helper that has moved without its key](bug-unlinked-helper-with-new-keys.md)
- [An unmounted witness was made anew beside an empty `data_dir`, or one of 0.6.0](bug-unmounted-witness-beside-unnoted-data.md)
- [A witness whose volume was not mounted was made anew](bug-unmounted-witness-hides-old-disks.md)
- [Unread HTTP/2 replies took a node past its memory](bug-unread-refusals-pass-the-memory-limit.md)
- [An unreadable witness counted as none](bug-unreadable-witness-counts-as-none.md)
- [Damage that nothing read stopped a group when another disk was replaced](bug-unseen-damage-stops-a-rebuild.md)
- [A difference that no test showed got every report rejected](bug-unseen-difference-rejects-all.md)
- [A task that had counted nothing read its whole ledger for each job](bug-unused-task-reads-its-ledger-for-each-job.md)
- [The changelog's steps for a rotated collector's token are refused in the order given](bug-upgrade-notes-cannot-mend-a-token.md)
- [Two tests of the upgrade depended on the time](bug-upgrade-tests-raced.md)
- [An upgraded Helper could not end a task](bug-upgraded-helper-cannot-end-a-task.md)
- [Uploads were acknowledged for an hour that had just been expired](bug-upload-after-expire-earlier.md)
- [`upload` got nothing through below about 150 kbit/s](bug-upload-below-150-kbit.md)
- [`Client::upload` did not compile in `tokio::spawn`](bug-upload-cannot-be-spawned.md)
- [`upload` never finished on a slow uplink](bug-upload-on-a-slow-uplink.md)
- [`upload` refused files in /proc and /sys](bug-upload-refuses-kernel-files.md)
- [A cluster did not serve the path in its own URL](bug-url-with-a-path-is-not-served.md)
- [Partly open: `partner usage` ignored X-Wing's bytes](bug-usage-ignores-x-wing.md)
- [`partner usage` billed 0 after a restore](bug-usage-is-zero-after-a-restore.md)
- [Waiting for its turn used up a command's patience](bug-waiting-uses-up-a-commands-patience.md)
- [The watermark stood still while control's lead kept changing](bug-watermark-waits-for-steady-control.md)
- [A whole HTTP/2 upload went with its client](bug-whole-http2-upload-goes-with-its-client.md)
- [A restore of every disk and witness went unnoticed (partly open)](bug-whole-restore-goes-unnoticed.md)
- [A withdrawn name stayed taken](bug-withdrawn-name-stays-taken.md)
- [A write-off never ended if the lost part of a run had no report](bug-write-off-never-ends.md)
- [One wrong Helper address made the Leader refuse a sound key for a week](bug-wrong-address-condemns-a-key.md)
- [With the wrong authority, `collect` retried for ever](bug-wrong-authority-retries-for-ever.md)
- [One wrong clock admitted reports from years ahead](bug-wrong-clock-admits-the-far-future.md)
- [One wrong clock refused uploads after a long stop](bug-wrong-clock-after-a-stop.md)
- [One wrong clock refused every token that was in its overlap](bug-wrong-clock-ends-an-overlap.md)
- [A wrong verify key at other software went on costing reports (partly open)](bug-wrong-verify-key-keeps-costing.md)
- [A time with a zone's name was read as UTC](bug-zone-name-is-ignored.md)
