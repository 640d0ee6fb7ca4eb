# The journal

Each file records one design decision or one check: the problem, the options with their numbers, the wrong guesses, and
the choice. A file describes the code as it was then. [The manual](../README.md#the-manual) describes it as it is now.

## The front door

| File | Decision |
|---|---|
| [upload-path](upload-path.md) | Once cryptography is cheap, the HTTP request is most of a report's cost; what was trimmed from it. |
| [serving-in-turns](serving-in-turns.md) | Serve connections from a loop on `mio`, with no task for each. |
| [pacing-the-front-door](pacing-the-front-door.md) | Let requests gather in their sockets, and read them in cycles on as few threads as the load needs. |
| [one-front-door](one-front-door.md) | One connection type, without a socket, serves HTTP/1.1 and HTTP/2. |
| [cost-of-a-request](cost-of-a-request.md) | What a request costs at the door, what each change gained, and what binds it. |
| [handshakes](handshakes.md) | Use P-256 certificates and no tickets, and compute key exchanges in batches. |
| [handshakes-in-batches](handshakes-in-batches.md) | ML-KEM and ECDSA for many handshakes at once, and what still binds a browser's cost. |
| [connections](connections.md) | Evict a connection only once it is past its patience, and queue newcomers meanwhile. |
| [eviction-order](eviction-order.md) | Evict idle connections before any that is under way. |
| [oblivious-http](oblivious-http.md) | Every Leader node is a gateway, with keys derived from its HPKE keys. |
| [a-relay-that-recovers](a-relay-that-recovers.md) | A relay must limit its connections, and only a DAP server can refuse a report. |
| [overload](overload.md) | Queue browsers' uploads on disk, and slow only bulk uploads. |
| [ready-when-full](ready-when-full.md) | A cluster whose disks are all full still passes the balancer's check. |

## Jobs and batches

| File | Decision |
|---|---|
| [pace](pace.md) | Uploads, claims and jobs follow one pace, and one follower is a standby that is fed in batches. It also covers a thousand nodes. |
| [gradual-pace](gradual-pace.md) | One gradual rule sets the pace, and it cannot feed on its own delay. |
| [keeping-step](keeping-step.md) | Nodes keep step by the wall clock, so that one wake-up does everything. |
| [a-thousand-at-the-peak](a-thousand-at-the-peak.md) | What a thousand nodes on one machine needed to take the peak. |
| [gathering-claims](gathering-claims.md) | One node gathers every node's claims, and jobs grow under load. |
| [each-thing-once](each-thing-once.md) | Decode once, hash IDs in lanes, and keep the newest IDs in an ordered hash table. |
| [lane-queue](lane-queue.md) | A lane lists runs of its log instead of reports, and claims their IDs before it records a job. |
| [late-reports](late-reports.md) | Late reports share one queue, and a job may span buckets. |
| [many-tasks](many-tasks.md) | Small jobs share log entries; what costly tasks and long vectors need. |
| [drain-order](drain-order.md) | Urgent buckets drain first, but a third of the work goes to the oldest part of the log. |
| [draining-by-blocks](draining-by-blocks.md) | All tasks drain one block of the log together, so that an entry is read once. |
| [testing-the-helper](testing-the-helper.md) | Send the Helper a test job before a real report is risked. |
| [early-reports](early-reports.md) | Hold reports back until a test report of their date passes. |
| [releasing-claims](releasing-claims.md) | A job releases the IDs of reports that it called too early, so that its successor can count them. |
| [helper-verdicts](helper-verdicts.md) | The Helper stores only a job's rejections, in a second replay index. |
| [waiting-batches](waiting-batches.md) | Keep collection jobs in two bounded pools, and forget the least recently used. |
| [holding-a-seal](holding-a-seal.md) | The Leader waits for a rush of late reports, and no reply gives a collector a count. |
| [clock-steps](clock-steps.md) | What cannot be undone goes by a time that doubts a step of the clocks. |

## Replication and disks

| File | Decision |
|---|---|
| [replication-log](replication-log.md) | Write the log with direct appends and group commit. |
| [shared-log](shared-log.md) | A node's light logs share one log and one sync. |
| [writing-without-a-copy](writing-without-a-copy.md) | Large bodies go to the disk from where they lie. |
| [links](links.md) | Nodes encrypt their traffic without `rustls`'s copies. |
| [replication-liveness](replication-liveness.md) | Turn off Raft's timers, and run elections from one heartbeat between each pair of nodes. |
| [quiet-nodes](quiet-nodes.md) | A calm node sleeps from one beat to the next. |
| [second-failure](second-failure.md) | A spare replaces a silent node after 30 s, and one wrong clock stops nothing. |
| [catching-up](catching-up.md) | Keep log for a follower only while that is smaller than the snapshot. |
| [recovery-model](recovery-model.md) | A model settles the rules for replicas whose disks may be old, and shows that each is needed. |
| [replication-recovery](replication-recovery.md) | A sole voter without a mark never resumes by itself; other places where the code departs from the model. |
| [marks-ahead-of-disks](marks-ahead-of-disks.md) | A mark that is ahead of its disk counts as a position in recovery. |
| [cheaper-syncs](cheaper-syncs.md) | Write zeros ahead of small batches, and take fewer checkpoints. |
| [disk-threads](disk-threads.md) | Wait for the disk on Tokio's blocking pools instead of `rayon`. |
| [full-disks](full-disks.md) | A lane takes uploads only while two of its disks are above a reserve that grows with the backlog. |
| [holding-the-reserve](holding-the-reserve.md) | Every writer states its purpose, so that a full Leader's free space stays flat. |
| [replay-index](replay-index.md) | Keep report IDs in sorted runs with Ribbon filters, instead of in `fjall`. |
| [ids-leave](ids-leave.md) | Forget a batch's report IDs once it has its result. |
| [scale](scale.md) | Place groups on triples of nodes, and pass the cluster metadata down a tree. |
| [format-version](format-version.md) | No node writes a new format until all can read it, and released layouts are frozen. |
| [format-3](format-3.md) | A release serves two formats, and only reads older ones. |

## Tasks, keys and set-up

| File | Decision |
|---|---|
| [set-up](set-up.md) | The authority's key is in control, so that any node can admit another. |
| [agreeing-on-tasks](agreeing-on-tasks.md) | A task's ID is a hash of its parameters, and the Helper has a policy. |
| [task-starts](task-starts.md) | An imported task has a start, and a proposed one a salt. |
| [start-guards](start-guards.md) | Control guards a moved task's start, and the Leader holds reports from before the Helper's. |
| [ending-tasks](ending-tasks.md) | The Leader polls a digest to hear that its Helper has ended a task. |
| [repairing-tasks](repairing-tasks.md) | Fix a task in control before its first report is sent, and allow no repair after that. |
| [key-rotation](key-rotation.md) | Delete an HPKE key only once every bucket that could need it has expired. |
| [pinned-keys](pinned-keys.md) | A retired key stays open until the operator closes it. |

## Cryptography

| File | Decision |
|---|---|
| [lanes](lanes.md) | Write each kernel once, over one trait for AVX-512, AVX2 and portable code. |
| [hpke](hpke.md) | Decrypt shares in batches, one in each vector lane. |
| [prio3](prio3.md) | Verify one report in each vector lane. |
| [report-cryptography](report-cryptography.md) | Our own AES-GCM, wider limbs on AVX2, and what each change to a report's cryptography gained. |
| [ladder](ladder.md) | Keep X25519 in doubles on AVX2, in an order that a search found. |
| [stock-client](stock-client.md) | The client library uses the stock crates, and one table holds the drafts' differences. |

## Commands and monitoring

| File | Decision |
|---|---|
| [large-uploads](large-uploads.md) | Stream a large upload, and name the lines from which to resume it. |
| [resuming-uploads](resuming-uploads.md) | A line's report ID follows from a seed, so a resumed upload is exact. |
| [following-a-rush](following-a-rush.md) | The follower's preview, which [holding-a-seal](holding-a-seal.md) replaced. Requests pass over an address that hangs. |
| [lost-reports](lost-reports.md) | Each node writes its counts of refusals to a lane, and raises alarms on losses. |
| [seeing](seeing.md) | The node that serves the status page asks the others, with the caller's token. |

## The code's shape

| File | Decision |
|---|---|
| [aggregator-layers](aggregator-layers.md) | Each role keeps its own state, above a shared core that knows neither. |
| [server-libraries](server-libraries.md) | Keep Tokio's threads for verification, and a `match` for the admin routes. |
| [release-profile](release-profile.md) | Releases keep thin link-time optimisation. |

## Test tools and checks

| File | Decision or finding |
|---|---|
| [fleet](fleet.md) | The benchmark's load is an open loop, and only reports that were summed count towards a rate. |
| [lean-fleet](lean-fleet.md) | The pooled fleet sends from one loop, in several processes. |
| [browser-fleet](browser-fleet.md) | Simulate browsers from child processes, and test real Firefox too. |
| [a-cheaper-browser](a-cheaper-browser.md) | One loop and a short TLS client for the fleet's browsers. |
| [simulator](simulator.md) | Run the real drivers and state machines under virtual time and seeded faults. |
| [drills](drills.md) | Record what clients sent and got back under faults, and judge that against the promises. |
| [outside-check](outside-check.md) | A second checker shares no code with the product. |
| [rule-removal](rule-removal.md) | Take out each rule in turn, to see that a test fails without it. |
| [audit](audit.md) | What a model-made reading of the code against its specifications found. |
| [reading-format-4](reading-format-4.md) | A model-made review of the shared log, the guards, the kernels and the changed tests. |
| [separate-machines](separate-machines.md) | What runs on separate machines showed about power cuts, real links and growth. |
| [figures-of-0.4.0](figures-of-0.4.0.md) | Every run behind this release's figures, the targets that were missed, and what got worse. |
| [figures-of-0.1.0](figures-of-0.1.0.md) | The first release's measurements, with the cases that have not been measured again. |
| [janus-interop](janus-interop.md) | Totals are exact with the Janus server as either peer. |

## Bugs

Each file says how a bug showed, and what was done about it. The [known issues](../docs/known-issues.md) list what is
still open.

| File | Bug |
|---|---|
| [bug-abort-at-a-stop](bug-abort-at-a-stop.md) | A node aborted as it stopped |
| [bug-admin-calls-race](bug-admin-calls-race.md) | Two admin calls at once undid or passed each other |
| [bug-aggregated-metric-undercounts](bug-aggregated-metric-undercounts.md) | A metric missed jobs |
| [bug-allow-list-hides-the-end](bug-allow-list-hides-the-end.md) | A proxy that hid a test's headers hid the Helper's end |
| [bug-asked-again-is-not-recorded](bug-asked-again-is-not-recorded.md) | Expiry could dissolve a batch that the Helper had released |
| [bug-asking-closes-sound-buckets](bug-asking-closes-sound-buckets.md) | Asking Janus for a batch that did not match lost its sound buckets too |
| [bug-bad-sector-is-never-repaired](bug-bad-sector-is-never-repaired.md) | A sector that could not be read was never repaired |
| [bug-bound-task-at-another-leader](bug-bound-task-at-another-leader.md) | `collect` took any Leader of a proposed task for splitsum |
| [bug-bulk-forgets-a-size-limit](bug-bulk-forgets-a-size-limit.md) | Behind a limit on size, failures by chance made `upload` send a file four times over |
| [bug-cached-poll-holds-collect](bug-cached-poll-holds-collect.md) | A caching proxy stored DAP-18 polls |
| [bug-callers-add-up-their-patience](bug-callers-add-up-their-patience.md) | Callers of one `Client` added up their patience |
| [bug-cancelled-job-counts-after-all](bug-cancelled-job-counts-after-all.md) | A cancelled job counted after all, and its earlier hour was lost |
| [bug-cancelled-upload-is-not-stored](bug-cancelled-upload-is-not-stored.md) | A whole upload was not stored if its client then left |
| [bug-census-reads-all-history](bug-census-reads-all-history.md) | Each census read a task's whole ledger |
| [bug-clock-falls-after-date-test](bug-clock-falls-after-date-test.md) | A foreign Helper's clock could fall back just after a test of dates |
| [bug-closed-hour-never-settles](bug-closed-hour-never-settles.md) | Behind a proxy, `upload` into a closed hour said "run it again" for ever |
| [bug-closed-key-behind-a-cache](bug-closed-key-behind-a-cache.md) | Behind a cache, a closed key failed every upload for a day |
| [bug-closed-standard-error-ends-a-command](bug-closed-standard-error-ends-a-command.md) | A command died when its standard error was closed |
| [bug-collect-closes-a-running-bucket](bug-collect-closes-a-running-bucket.md) | With a Janus Leader, `collect` closed a bucket that was still running |
| [bug-collect-early-is-never-asked](bug-collect-early-is-never-asked.md) | `collect` did not ask early for an imported task at an older Leader |
| [bug-collect-ends-if-cancelled-at-once](bug-collect-ends-if-cancelled-at-once.md) | `collect` ended if its request was cancelled before its first poll |
| [bug-collect-ignores-to](bug-collect-ignores-to.md) | `collect --last 2h --to T` closed other hours |
| [bug-collection-leaves-its-request](bug-collection-leaves-its-request.md) | A collection that gave up left its request |
| [bug-collector-pads-a-short-batch](bug-collector-pads-a-short-batch.md) | A collector can pad a short batch, and read it |
| [bug-commands-believe-a-cut-node](bug-commands-believe-a-cut-node.md) | Commands went by the cache of a node that was cut off |
| [bug-confirming-loses-a-once-given-share](bug-confirming-loses-a-once-given-share.md) | Waiting to confirm a share lost it, if the Helper gave it only once |
| [bug-control-keeps-every-result](bug-control-keeps-every-result.md) | Control's memory grew with every result |
| [bug-control-leader-misses-a-triple](bug-control-leader-misses-a-triple.md) | No batch was released while control's leader could not call another triple |
| [bug-crafted-report-costs-a-bucket](bug-crafted-report-costs-a-bucket.md) | One crafted report costs a batch at a foreign Helper |
| [bug-crash-loses-refusals](bug-crash-loses-refusals.md) | A crash lost the counts of refusals that clients had seen |
| [bug-damage-spreads-by-snapshot](bug-damage-spreads-by-snapshot.md) | One flipped bit spread to every copy of a shard |
| [bug-damaged-replica-pins-the-shared-log](bug-damaged-replica-pins-the-shared-log.md) | A damaged replica kept finished reports in the shared log |
| [bug-damaged-reply-is-believed](bug-damaged-reply-is-believed.md) | A damaged reply finished a job wrongly |
| [bug-damaged-share-is-stored](bug-damaged-share-is-stored.md) | One damaged reply became a result that never decrypts |
| [bug-damaged-voter-blocks-control](bug-damaged-voter-blocks-control.md) | A damaged voter that was due to leave kept control on two voters |
| [bug-date-read-as-seconds](bug-date-read-as-seconds.md) | A date without hyphens was read as Unix seconds |
| [bug-dead-batch-takes-its-buckets](bug-dead-batch-takes-its-buckets.md) | A sealed batch that could not be released took its sound buckets with it |
| [bug-dead-disk-is-never-replaced](bug-dead-disk-is-never-replaced.md) | A node with a dead disk was never replaced, and a spare with one was chosen |
| [bug-deferring-helper-never-counts](bug-deferring-helper-never-counts.md) | Nothing counted with a DAP-18 Helper that deferred for long |
| [bug-drain-never-returns](bug-drain-never-returns.md) | `member drain` never returned |
| [bug-drain-waits-for-unfounded-lanes](bug-drain-waits-for-unfounded-lanes.md) | A drain waited for lanes that could never be founded |
| [bug-drained-voter-then-power-cut](bug-drained-voter-then-power-cut.md) | After a lost voter of control was drained, a power cut needed `recover` |
| [bug-drill-misses-a-stall-of-counting](bug-drill-misses-a-stall-of-counting.md) | A drill once passed through a stall of counting |
| [bug-drills-pass-through-a-stall](bug-drills-pass-through-a-stall.md) | Drills passed through a stall, and with broken proxies |
| [bug-duplicates-end-a-hold](bug-duplicates-end-a-hold.md) | Duplicates made a rush look calm |
| [bug-early-start-admits-an-earlier-key](bug-early-start-admits-an-earlier-key.md) | A moved Leader with an early start took reports for the earlier server's key |
| [bug-empty-post-states-no-length](bug-empty-post-states-no-length.md) | An empty POST stated no length |
| [bug-end-after-a-step-back](bug-end-after-a-step-back.md) | `task end` after the clocks were put back ended the task hours later |
| [bug-end-rejects-reports-dated-ahead](bug-end-rejects-reports-dated-ahead.md) | The Helper's end rejected stored reports that were dated a little ahead |
| [bug-end-returns-before-lanes-hear](bug-end-returns-before-lanes-hear.md) | `task end` succeeded while a lane still took uploads |
| [bug-end-unheard-without-control](bug-end-unheard-without-control.md) | A Leader without control missed its Helper's end |
| [bug-ended-task-misses-lifted-start](bug-ended-task-misses-lifted-start.md) | An ended task never heard that the Helper's start was lifted |
| [bug-ended-task-says-collected](bug-ended-task-says-collected.md) | Just after `task end`, uploads were refused as `batch_collected` |
| [bug-ended-task-takes-uploads](bug-ended-task-takes-uploads.md) | Ended and withdrawn tasks acknowledged uploads |
| [bug-error-page-says-retry](bug-error-page-says-retry.md) | A proxy's error page made a stored upload look untaken |
| [bug-error-prints-a-private-key](bug-error-prints-a-private-key.md) | An error printed a private key |
| [bug-evicted-uploads-wait-uncharged](bug-evicted-uploads-wait-uncharged.md) | The uploads of evicted connections waited for the ledger, charged to nobody |
| [bug-expired-job-is-still-sent](bug-expired-job-is-still-sent.md) | A job whose reports had all expired was still sent |
| [bug-expired-reports-block-repair](bug-expired-reports-block-repair.md) | Expired reports blocked the repair of an unused task |
| [bug-failures-starve-bulk-upload](bug-failures-starve-bulk-upload.md) | Failures that were not about size made `upload` 12 to 100 times slower |
| [bug-fence-after-a-refused-test](bug-fence-after-a-refused-test.md) | A splitsum Helper at format 4 could be sent a fence |
| [bug-follower-deaf-on-a-full-pipe](bug-follower-deaf-on-a-full-pipe.md) | A follower on a full pipe ignored SIGTERM |
| [bug-follower-guesses-what-to-skip](bug-follower-guesses-what-to-skip.md) | A follower skipped closed batches that it could have printed |
| [bug-follower-hangs-on-foreign-expiry](bug-follower-hangs-on-foreign-expiry.md) | With a Janus Leader, a follower whose position had expired waited for ever |
| [bug-follower-hangs-without-delete](bug-follower-hangs-without-delete.md) | A follower hung if DELETE was forbidden |
| [bug-follower-inside-a-long-batch](bug-follower-inside-a-long-batch.md) | A follower that started inside a long batch searched for hours |
| [bug-follower-judges-expiry-by-age](bug-follower-judges-expiry-by-age.md) | A follower judged an expiry by the bucket's age |
| [bug-follower-loses-its-probe](bug-follower-loses-its-probe.md) | A follower lost a batch that its own search had closed at a Janus Leader |
| [bug-follower-repeats-a-torn-header](bug-follower-repeats-a-torn-header.md) | A follower printed its whole CSV header after half of one |
| [bug-follower-repeats-in-unreadable-file](bug-follower-repeats-in-unreadable-file.md) | A killed follower repeated a batch in a file that it could not read |
| [bug-follower-replaces-a-link](bug-follower-replaces-a-link.md) | A follower replaced the link that named its position |
| [bug-follower-stops-at-a-move](bug-follower-stops-at-a-move.md) | A follower stopped at every move of a live task |
| [bug-follower-trusts-an-unfinished-batch](bug-follower-trusts-an-unfinished-batch.md) | A follower skipped or merged hours beside a batch that never got a result |
| [bug-follower-waits-on-a-dead-batch](bug-follower-waits-on-a-dead-batch.md) | A follower waited for good on a batch that had expired at the Helper |
| [bug-follower-waits-on-helpers-minimum](bug-follower-waits-on-helpers-minimum.md) | A follower waited for ever on the Helper's larger minimum |
| [bug-forgotten-ids-stay-on-disk](bug-forgotten-ids-stay-on-disk.md) | Forgotten IDs stayed on disk while they were a small part of a file |
| [bug-forward-step-misdates-a-start](bug-forward-step-misdates-a-start.md) | An import during a step forward of the clocks expired the buckets to come |
| [bug-full-disk-keeps-a-damaged-replica](bug-full-disk-keeps-a-damaged-replica.md) | A full disk never got rid of a damaged replica |
| [bug-full-disk-stops-recovery](bug-full-disk-stops-recovery.md) | One full disk and a power cut stopped two sound nodes |
| [bug-full-leader-cannot-replace-a-control-voter](bug-full-leader-cannot-replace-a-control-voter.md) | A Leader whose disks are full cannot replace a lost voter of control (open) |
| [bug-full-leader-strands-a-control-voter](bug-full-leader-strands-a-control-voter.md) | A voter of control could not catch up on a full Leader |
| [bug-full-node-agrees-to-a-format](bug-full-node-agrees-to-a-format.md) | A node with no room agreed to a format that it could not record |
| [bug-full-spare-is-chosen](bug-full-spare-is-chosen.md) | A spare with a full disk was given a lost node's place |
| [bug-future-report-holds-the-hour](bug-future-report-holds-the-hour.md) | Two reports from the future held a sound hour |
| [bug-half-a-line-of-utf-16](bug-half-a-line-of-utf-16.md) | Half a line of a UTF-16 file was uploaded |
| [bug-harm-from-before-the-upgrade](bug-harm-from-before-the-upgrade.md) | A replica that was harmed under an earlier release passed as sound |
| [bug-held-entry-floods-the-log](bug-held-entry-floods-the-log.md) | An entry that was held back was logged every 10 ms |
| [bug-held-entry-wedges-a-queue](bug-held-entry-wedges-a-queue.md) | Withdrawing one task stranded another's reports |
| [bug-held-jobs-hide-the-helpers-clock](bug-held-jobs-hide-the-helpers-clock.md) | A Helper's clock that held back every job raised no alarm of its own |
| [bug-held-junk-starves-valid-reports](bug-held-junk-starves-valid-reports.md) | Held junk kept valid reports from being counted |
| [bug-helpers-end-goes-unheard](bug-helpers-end-goes-unheard.md) | The Leader missed its Helper's end |
| [bug-hidden-inquiries-split-counted-job](bug-hidden-inquiries-split-counted-job.md) | Behind a proxy that never passed inquiries, a splitsum Helper was treated as other software |
| [bug-hold-has-no-purpose](bug-hold-has-no-purpose.md) | A withdrawal's hold needed room on the disk |
| [bug-http2-memory-was-not-charged](bug-http2-memory-was-not-charged.md) | HTTP/2 connections held memory that nobody was charged for |
| [bug-hung-reads-go-unnoticed](bug-hung-reads-go-unnoticed.md) | A node whose reads hung stayed in service |
| [bug-id-counts-in-two-hours](bug-id-counts-in-two-hours.md) | One ID counted in two hours |
| [bug-idle-leader-misses-helper-outage](bug-idle-leader-misses-helper-outage.md) | `status` was healthy while the whole Helper was down |
| [bug-idle-tables-shut-everyone-out](bug-idle-tables-shut-everyone-out.md) | 450 nearly idle HTTP/2 connections shut everyone out |
| [bug-import-again-changes-nothing](bug-import-again-changes-nothing.md) | Importing an edited task said that it had, and changed nothing |
| [bug-imported-sum-can-overflow](bug-imported-sum-can-overflow.md) | An imported DAP-18 sum could pass 64 bits |
| [bug-inherited-replica-waits](bug-inherited-replica-waits.md) | During an upgrade, one lost disk and one lagging node stopped a triple |
| [bug-job-follows-a-pause](bug-job-follows-a-pause.md) | A job was sent after `task pause` had returned |
| [bug-join-over-a-hung-disk](bug-join-over-a-hung-disk.md) | `join` took the name of a running member whose disk hung |
| [bug-junk-makes-quiet-task-unhealthy](bug-junk-makes-quiet-task-unhealthy.md) | Five junk uploads made a quiet task unhealthy |
| [bug-kept-lane-hangs-a-collected-hour](bug-kept-lane-hangs-a-collected-hour.md) | After `recover control`, a kept lane held up an hour that was collected meanwhile (partly open) |
| [bug-key-dated-by-the-watermark](bug-key-dated-by-the-watermark.md) | After a stop, keys were dated by the lagging watermark |
| [bug-killed-collect-leaves-its-request](bug-killed-collect-leaves-its-request.md) | A killed `collect` left its request |
| [bug-killed-follower-repeats-into-a-pipe](bug-killed-follower-repeats-into-a-pipe.md) | A killed follower repeated a batch into a pipe (partly open) |
| [bug-lapsed-token-gets-503](bug-lapsed-token-gets-503.md) | After an outage, a follower kept showing a lapsed token for ten minutes |
| [bug-largest-loads-fall-short](bug-largest-loads-fall-short.md) | A thousand nodes with one connection each took less than in 0.3.0 |
| [bug-lasting-clock-step-seals-early](bug-lasting-clock-step-seals-early.md) | A step of the Leader's clocks that lasted ten minutes released a running bucket |
| [bug-late-admin-call](bug-late-admin-call.md) | A paused node carried out an admin call long after its command had finished |
| [bug-late-request-outlives-withdrawal](bug-late-request-outlives-withdrawal.md) | A paused node revived a request that its collector had withdrawn (partly open) |
| [bug-late-rotation-after-recover](bug-late-rotation-after-recover.md) | After `recover control`, a late token rotation locked its user out |
| [bug-late-rotation-locks-out](bug-late-rotation-locks-out.md) | A rotation that arrived late replaced the token of a later one |
| [bug-ledger-calls-old-counts-collected](bug-ledger-calls-old-counts-collected.md) | The ledger called a bucket collected beside counts from before that |
| [bug-leftover-file-revives-a-token](bug-leftover-file-revives-a-token.md) | A leftover `.new` file brought back a revoked token |
| [bug-leftover-offer-outlives-withdrawal](bug-leftover-offer-outlives-withdrawal.md) | A leftover offer outlived its task's withdrawal |
| [bug-lone-refused-report-holds-batch](bug-lone-refused-report-holds-batch.md) | A lone report that the Helper refused held its batch |
| [bug-lost-segment-revives-cut-entries](bug-lost-segment-revives-cut-entries.md) | A lost or old segment brought cut entries back |
| [bug-missing-scratch-stops-replicas](bug-missing-scratch-stops-replicas.md) | Deleting the empty `scratch` folder stopped every replica |
| [bug-mixed-log-taken-for-failing-disk](bug-mixed-log-taken-for-failing-disk.md) | An old copy laid over new files was taken for a failing disk |
| [bug-moved-node-comes-home](bug-moved-node-comes-home.md) | A node that was moved to another machine and back lost acknowledged reports |
| [bug-moved-task-loses-cached-keys](bug-moved-task-loses-cached-keys.md) | A task that moved to a new splitsum cluster lost the reports of clients with saved keys |
| [bug-narrowed-window-resets-go](bug-narrowed-window-resets-go.md) | Go's HTTP/2 client lost an upload when a window narrowed |
| [bug-new-helpers-first-key-is-refused](bug-new-helpers-first-key-is-refused.md) | A moved Helper's first key is refused if the old one had its ID (open) |
| [bug-new-proxy-is-closed](bug-new-proxy-is-closed.md) | A busy node closed a new proxy whose requests were whole |
| [bug-new-task-ignores-its-start](bug-new-task-ignores-its-start.md) | `task import --never-ran-elsewhere` ignored the file's `starts_at` |
| [bug-new-watcher-ends-a-hold](bug-new-watcher-ends-a-hold.md) | A new watcher sealed a held hour in the middle of a rush |
| [bug-no-time-after-recover](bug-no-time-after-recover.md) | A cluster had no time after `recover` |
| [bug-node-refused-by-proxy-blocks-hours](bug-node-refused-by-proxy-blocks-hours.md) | One node that the Helper's proxy refused blocked every hour |
| [bug-node-without-helper-blocks-hours](bug-node-without-helper-blocks-hours.md) | One node that could not reach the Helper blocked every hour |
| [bug-old-command-fails-but-acts](bug-old-command-fails-but-acts.md) | A command of 0.4.0 failed at format 5, but had taken effect |
| [bug-old-directory-replaces-newer-pins](bug-old-directory-replaces-newer-pins.md) | An old disk made a node forget whom to trust |
| [bug-old-disks-after-a-reboot](bug-old-disks-after-a-reboot.md) | Old copies of every disk were served as the present |
| [bug-old-join-succeeds-and-is-shut-out](bug-old-join-succeeds-and-is-shut-out.md) | The `join` of 0.4.0 succeeded at format 5, and the node was then shut out |
| [bug-old-keys-backup-trusts-nobody](bug-old-keys-backup-trusts-nobody.md) | A node restored from an old backup of its keys trusted nobody |
| [bug-old-leader-resends-a-damaged-snapshot](bug-old-leader-resends-a-damaged-snapshot.md) | A leader on 0.4.0 sends a damaged snapshot again and again (open) |
| [bug-old-node-ignores-a-repair-of-collect-early](bug-old-node-ignores-a-repair-of-collect-early.md) | A node of 0.4.0 ignored a repair of `collect_early` |
| [bug-older-state-in-checkpoint](bug-older-state-in-checkpoint.md) | A checkpoint loaded the state of the one before |
| [bug-one-400-passes-the-test](bug-one-400-passes-the-test.md) | One 400 counted as a passed test |
| [bug-one-bad-header-fails-a-proxy](bug-one-bad-header-fails-a-proxy.md) | One bad header failed every upload on a proxy's connection |
| [bug-one-connection-stalls-a-node](bug-one-connection-stalls-a-node.md) | One HTTP/2 connection stalled a whole node |
| [bug-one-empty-share-costs-a-janus-job](bug-one-empty-share-costs-a-janus-job.md) | One empty share cost a Janus Leader's whole job |
| [bug-one-failing-job-stalls-its-lane](bug-one-failing-job-stalls-its-lane.md) | One job that always gets 500 holds up its task in that lane (partly open) |
| [bug-one-key-for-both-shares](bug-one-key-for-both-shares.md) | A client encrypted both shares to one key |
| [bug-one-read-error-drops-the-shared-log](bug-one-read-error-drops-the-shared-log.md) | One failed read at a start dropped the shared log |
| [bug-one-refusal-is-final](bug-one-refusal-is-final.md) | One passing refusal by the Helper reached collectors as final |
| [bug-one-refusing-helper-address](bug-one-refusing-helper-address.md) | One address of the Helper's that answered 4xx stopped the counting |
| [bug-one-thread-verifies-all-snapshots](bug-one-thread-verifies-all-snapshots.md) | One slow snapshot held up every other |
| [bug-other-operator-costs-reports](bug-other-operator-costs-reports.md) | The other operator can cost acknowledged reports |
| [bug-outage-looks-like-a-move](bug-outage-looks-like-a-move.md) | An outage of the Helper can look like a move (partly open) |
| [bug-outlook-leaves-out-the-log](bug-outlook-leaves-out-the-log.md) | Disks filled sooner than the outlook of `status` said |
| [bug-overload-resets-browsers](bug-overload-resets-browsers.md) | Uploads that fail under overload |
| [bug-page-cannot-read-a-503](bug-page-cannot-read-a-503.md) | A page could not read a full node's 503 |
| [bug-page-shows-unknown-as-known](bug-page-shows-unknown-as-known.md) | The status page showed what it did not know as fact |
| [bug-passed-test-outlives-repair](bug-passed-test-outlives-repair.md) | A passed test outlived a wrong repair of the Helper |
| [bug-paused-task-keeps-old-reports](bug-paused-task-keeps-old-reports.md) | A paused task's old reports stayed queued |
| [bug-peer-error-logs-token](bug-peer-error-logs-token.md) | A gateway's error put the Helper's token into logs |
| [bug-planned-end-passes-in-an-outage](bug-planned-end-passes-in-an-outage.md) | A planned end that passed in an outage took effect late |
| [bug-power-cut-while-founding](bug-power-cut-while-founding.md) | A power cut while groups were founded cost two minutes |
| [bug-proposal-makes-the-collectors-key](bug-proposal-makes-the-collectors-key.md) | `task propose` made the collector's private key on the Leader |
| [bug-propose-again-changes-nothing](bug-propose-again-changes-nothing.md) | Proposing or accepting a task again with a new token said that it had, and changed nothing |
| [bug-proxies-were-overcharged](bug-proxies-were-overcharged.md) | Ordinary proxies were charged until the port was full |
| [bug-proxy-is-taken-for-a-hoarder](bug-proxy-is-taken-for-a-hoarder.md) | A proxy in use was closed beside stalled strangers |
| [bug-proxy-s-retry-looks-like-a-refusal](bug-proxy-s-retry-looks-like-a-refusal.md) | Behind nginx, `upload` called a counted DAP-09 report `refused` |
| [bug-quiet-proxy-is-cut-off](bug-quiet-proxy-is-cut-off.md) | A quiet proxy's HTTP/2 connection was cut off after 40 s |
| [bug-quorumless-triple-is-moved](bug-quorumless-triple-is-moved.md) | A triple that was down was given to spares, and then waited for strangers |
| [bug-range-read-as-an-offset](bug-range-read-as-an-offset.md) | A range of times was read as a time with an offset |
| [bug-rebooted-voter-waits-for-a-silent-one](bug-rebooted-voter-waits-for-a-silent-one.md) | Three waits that only the operator ends |
| [bug-recover-as-root](bug-recover-as-root.md) | `recover` as root left a node that could not start |
| [bug-recover-asks-too-few-nodes](bug-recover-asks-too-few-nodes.md) | `recover` asked too few nodes |
| [bug-recover-forces-a-damaged-replica](bug-recover-forces-a-damaged-replica.md) | `recover` on a damaged survivor deleted the sound one |
| [bug-recover-forgets-joins](bug-recover-forgets-joins.md) | `recover` on control shut out the nodes that had joined since |
| [bug-recover-ignores-a-newcomer](bug-recover-ignores-a-newcomer.md) | `recover` overruled a running node that had joined while this one was down |
| [bug-recover-overrules-a-stranded-survivor](bug-recover-overrules-a-stranded-survivor.md) | `recover` overruled a survivor that had gone on alone and rebooted |
| [bug-recovered-control-reuses-numbers](bug-recovered-control-reuses-numbers.md) | A recovered control used its numbers again |
| [bug-recovery-waits-for-a-removed-learner](bug-recovery-waits-for-a-removed-learner.md) | A recovery waited for a learner that would never answer |
| [bug-refounded-cluster-loses-cached-keys](bug-refounded-cluster-loses-cached-keys.md) | A cluster that is founded again loses a new task's reports for its cached key (partly open) |
| [bug-refusal-replied-before-written](bug-refusal-replied-before-written.md) | A lane's refusal was sent before it was written |
| [bug-refusal-splits-counted-job](bug-refusal-splits-counted-job.md) | A proxy's refusal split a job that the Helper had counted |
| [bug-refusals-missing-from-metrics](bug-refusals-missing-from-metrics.md) | Some refused uploads were in no metric or alarm |
| [bug-refused-test-taken-for-an-answer](bug-refused-test-taken-for-an-answer.md) | A test job that a proxy refuses is taken for an answer |
| [bug-relay-forges-retry](bug-relay-forges-retry.md) | A relay could make a counted report look unsent |
| [bug-relay-retry-looks-like-a-refusal](bug-relay-retry-looks-like-a-refusal.md) | Behind a relay, a counted report was called refused |
| [bug-relay-waits-on-a-silent-node](bug-relay-waits-on-a-silent-node.md) | Behind the manual's relay, one silent node failed a third of all uploads |
| [bug-remade-report-counts-twice](bug-remade-report-counts-twice.md) | Behind nginx, a report that was made again counted twice |
| [bug-removal-refused-for-its-own-wait](bug-removal-refused-for-its-own-wait.md) | `member remove` was refused because of the wait that it was to end |
| [bug-remove-cannot-be-run-again](bug-remove-cannot-be-run-again.md) | A killed `member remove a b` could not be run again |
| [bug-repair-sample-misses-most-reports](bug-repair-sample-misses-most-reports.md) | The sample for a repair missed most reports |
| [bug-repaired-file-cannot-be-renewed](bug-repaired-file-cannot-be-renewed.md) | A repaired task's public file could not be renewed after a rotation |
| [bug-repaired-helper-stays-paused](bug-repaired-helper-stays-paused.md) | A task stays paused after a repair, if every inquiry gets 5xx (open) |
| [bug-repeats-hold-a-follower](bug-repeats-hold-a-follower.md) | One repeated upload a second stopped a follower |
| [bug-repeats-stall-a-slow-index](bug-repeats-stall-a-slow-index.md) | A flood of repeats stalled counting on a slow index |
| [bug-replaced-token-keeps-working](bug-replaced-token-keeps-working.md) | A replaced token outlived its overlap |
| [bug-reset-of-an-unopened-stream](bug-reset-of-an-unopened-stream.md) | A WebSocket request through haproxy failed the other uploads on its connection |
| [bug-restarted-node-misses-control](bug-restarted-node-misses-control.md) | A node that starts while it cannot call control's triple held every hour |
| [bug-resume-keeps-a-closed-key](bug-resume-keeps-a-closed-key.md) | A resumed upload never fetched the new key |
| [bug-resumed-upload-calls-counted-lines-refused](bug-resumed-upload-calls-counted-lines-refused.md) | A resumed upload called counted lines refused |
| [bug-root-takes-the-profile](bug-root-takes-the-profile.md) | A command that root ran took `admin.toml` from the node's user |
| [bug-roster-read-as-pins](bug-roster-read-as-pins.md) | A directory with a roster and no pins did not survive its encoding |
| [bug-rotating-again-does-nothing](bug-rotating-again-does-nothing.md) | Rotating again with no overlap did nothing, and said that it had |
| [bug-rotation-cut-short-twice](bug-rotation-cut-short-twice.md) | A shared credential's rotation, cut short twice, left tasks behind |
| [bug-rotation-locks-collectors-out](bug-rotation-locks-collectors-out.md) | `key rotate-collector --credential` locked collectors out |
| [bug-second-input-drops-the-first](bug-second-input-drops-the-first.md) | A second `--input` dropped the first |
| [bug-second-refusal-brings-the-old-key-back](bug-second-refusal-brings-the-old-key-back.md) | Behind a cache, a second refusal brought a closed key back |
| [bug-second-upgrade-freezes-groups](bug-second-upgrade-freezes-groups.md) | An upgrade that was taken back and made again stopped the cluster |
| [bug-short-hour-keeps-a-followers-doubt](bug-short-hour-keeps-a-followers-doubt.md) | A short hour keeps a follower's doubt, so a second spell of 404s skips live hours (open) |
| [bug-short-reports-take-memory](bug-short-reports-take-memory.md) | Bulk uploads of very short reports took several times their size |
| [bug-short-upload-never-says-how-to-resume](bug-short-upload-never-says-how-to-resume.md) | A short upload never said how to resume |
| [bug-sick-node-keeps-the-lead](bug-sick-node-keeps-the-lead.md) | One node with bad links stopped all counting |
| [bug-silence-timed-afresh-by-each-leader](bug-silence-timed-afresh-by-each-leader.md) | No spare stepped in while control's lead kept changing |
| [bug-slow-call-outlives-a-reset](bug-slow-call-outlives-a-reset.md) | A call that was under way outlived `key reset-admin` |
| [bug-slow-helper-collapses](bug-slow-helper-collapses.md) | A slow Helper or a narrow link made the backlog grow without end |
| [bug-slow-helper-never-gives-its-time](bug-slow-helper-never-gives-its-time.md) | A slow Helper never counted as a witness of the time |
| [bug-slow-helper-never-vouches-for-its-share](bug-slow-helper-never-vouches-for-its-share.md) | A slow Helper that vouches never got its share through |
| [bug-slow-keys-disk-slows-the-cluster](bug-slow-keys-disk-slows-the-cluster.md) | One node's slow `keys_dir` slowed the whole cluster |
| [bug-slow-share-never-comes](bug-slow-share-never-comes.md) | A share that took the Helper over 20 s never came |
| [bug-slow-upload-refused-beside-idle-connections](bug-slow-upload-refused-beside-idle-connections.md) | Slow uploads were refused beside idle connections |
| [bug-slow-witness-keeps-time-behind](bug-slow-witness-keeps-time-behind.md) | A Helper whose clock was behind kept the Leader's time behind for good |
| [bug-small-size-limit-stops-upload](bug-small-size-limit-stops-upload.md) | `upload` did not get past a proxy's limit below 512 KB |
| [bug-stale-node-refuses-lifted-start](bug-stale-node-refuses-lifted-start.md) | A node refused uploads for a start that had been lifted |
| [bug-starved-leader-stops-accepting](bug-starved-leader-stops-accepting.md) | An overloaded Leader stored uploads only for senders that had left |
| [bug-status-is-healthy-beside-a-laggard](bug-status-is-healthy-beside-a-laggard.md) | `status` was healthy while a restarted node was far behind |
| [bug-step-misdates-an-overlap](bug-step-misdates-an-overlap.md) | A step of the clocks misdated a token's overlap and a task's end |
| [bug-stop-cuts-a-slow-upload](bug-stop-cuts-a-slow-upload.md) | SIGTERM cut off a slow upload |
| [bug-stopped-collect-deletes-a-foreign-result](bug-stopped-collect-deletes-a-foreign-result.md) | Stopping `collect` destroyed a batch at a Janus Leader |
| [bug-stored-address-outlives-its-name](bug-stored-address-outlives-its-name.md) | Nodes at new addresses exited, and a name on loopback formed no cluster |
| [bug-strangers-fill-the-log](bug-strangers-fill-the-log.md) | Any client could fill the log |
| [bug-stripped-header-rejects-held-reports](bug-stripped-header-rejects-held-reports.md) | A stripped header turned held reports into rejected ones |
| [bug-stripped-headers-hide-a-wrong-key](bug-stripped-headers-hide-a-wrong-key.md) | Behind a proxy that strips headers, a mistyped verify key costs reports (partly open) |
| [bug-stuck-follower-holds-a-proposal](bug-stuck-follower-holds-a-proposal.md) | A follower whose disk hung held a proposal until its deadline |
| [bug-success-page-taken-for-dap](bug-success-page-taken-for-dap.md) | A proxy's success was taken for the Leader's |
| [bug-tests-that-failed-on-a-busy-machine](bug-tests-that-failed-on-a-busy-machine.md) | Some tests failed now and then |
| [bug-token-replaced-before-first-poll](bug-token-replaced-before-first-poll.md) | A follower exited if its token was replaced before its first poll |
| [bug-truncated-input-sends-half-a-line](bug-truncated-input-sends-half-a-line.md) | A file that was cut short during an upload gave half a line |
| [bug-two-followers-on-one-position](bug-two-followers-on-one-position.md) | Two followers on one position wrote each batch twice |
| [bug-two-incarnations-depose-each-other](bug-two-incarnations-depose-each-other.md) | A superseded machine that still ran deposed its replacement without end |
| [bug-two-names-share-their-files](bug-two-names-share-their-files.md) | Two tasks shared their files and credential |
| [bug-two-voters-stay-in-one-zone](bug-two-voters-stay-in-one-zone.md) | After a zone's outage, groups kept two voters in one zone |
| [bug-unseen-difference-rejects-all](bug-unseen-difference-rejects-all.md) | A difference that no test showed got every report rejected |
| [bug-unused-task-reads-its-ledger-for-each-job](bug-unused-task-reads-its-ledger-for-each-job.md) | A task that had counted nothing read its whole ledger for each job |
| [bug-upload-after-expire-earlier](bug-upload-after-expire-earlier.md) | Uploads were acknowledged for an hour that had just been expired |
| [bug-upload-below-150-kbit](bug-upload-below-150-kbit.md) | `upload` got nothing through below about 150 kbit/s |
| [bug-upload-cannot-be-spawned](bug-upload-cannot-be-spawned.md) | `Client::upload` did not compile in `tokio::spawn` |
| [bug-upload-on-a-slow-uplink](bug-upload-on-a-slow-uplink.md) | `upload` never finished on a slow uplink |
| [bug-upload-refuses-kernel-files](bug-upload-refuses-kernel-files.md) | `upload` refused files in /proc and /sys |
| [bug-url-with-a-path-is-not-served](bug-url-with-a-path-is-not-served.md) | A cluster did not serve the path in its own URL |
| [bug-watermark-waits-for-steady-control](bug-watermark-waits-for-steady-control.md) | The watermark stood still while control's lead kept changing |
| [bug-wrong-address-condemns-a-key](bug-wrong-address-condemns-a-key.md) | One wrong Helper address made the Leader refuse a sound key for a week |
| [bug-wrong-authority-retries-for-ever](bug-wrong-authority-retries-for-ever.md) | With the wrong authority, `collect` retried for ever |
| [bug-wrong-clock-admits-the-far-future](bug-wrong-clock-admits-the-far-future.md) | One wrong clock admitted reports from years ahead |
| [bug-wrong-clock-after-a-stop](bug-wrong-clock-after-a-stop.md) | One wrong clock refused uploads after a long stop |
| [bug-wrong-clock-ends-an-overlap](bug-wrong-clock-ends-an-overlap.md) | One wrong clock refused every token that was in its overlap |
| [bug-zone-name-is-ignored](bug-zone-name-is-ignored.md) | A time with a zone's name was read as UTC |
