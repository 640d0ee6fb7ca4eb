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
