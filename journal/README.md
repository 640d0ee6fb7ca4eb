# The journal

Each file records one design decision or one check: the problem, the options with their numbers, the wrong guesses, and
the choice. A file describes the code as it was then. [The manual](../README.md#the-manual) describes it as it is now.

## The front door

| File | Decision |
|---|---|
| [upload-path](upload-path.md) | Once cryptography is cheap, the HTTP request is most of a report's cost; what was trimmed from it. |
| [serving-in-turns](serving-in-turns.md) | Serve connections from a loop on `mio`, with no task for each. |
| [pacing-the-front-door](pacing-the-front-door.md) | Let requests gather in their sockets, and read them in cycles on as few threads as the load needs. |
| [handshakes](handshakes.md) | Use P-256 certificates and no tickets, and compute key exchanges in batches. |
| [connections](connections.md) | Evict a connection only once it is past its patience, and queue newcomers meanwhile. |
| [eviction-order](eviction-order.md) | Evict idle connections before any that is under way. |
| [oblivious-http](oblivious-http.md) | Every Leader node is a gateway, with keys derived from its HPKE keys. |
| [overload](overload.md) | Queue browsers' uploads on disk, and slow only bulk uploads. |
| [ready-when-full](ready-when-full.md) | A cluster whose disks are all full still passes the balancer's check. |

## Jobs and batches

| File | Decision |
|---|---|
| [pace](pace.md) | Uploads, claims and jobs follow one pace, and one follower is a standby that is fed in batches. It also covers a thousand nodes. |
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
| [clock-steps](clock-steps.md) | What cannot be undone goes by a time that doubts a step of the clocks. |

## Replication and disks

| File | Decision |
|---|---|
| [replication-log](replication-log.md) | Write the log with direct appends and group commit. |
| [replication-liveness](replication-liveness.md) | Turn off Raft's timers, and run elections from one heartbeat between each pair of nodes. |
| [catching-up](catching-up.md) | Keep log for a follower only while that is smaller than the snapshot. |
| [recovery-model](recovery-model.md) | A model settles the rules for replicas whose disks may be old, and shows that each is needed. |
| [replication-recovery](replication-recovery.md) | A sole voter without a mark never resumes by itself; other places where the code departs from the model. |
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
| [repairing-tasks](repairing-tasks.md) | Fix a task in control before its first report is sent, and allow no repair after that. |
| [key-rotation](key-rotation.md) | Delete an HPKE key only once every bucket that could need it has expired. |
| [pinned-keys](pinned-keys.md) | A retired key stays open until the operator closes it. |

## Cryptography

| File | Decision |
|---|---|
| [lanes](lanes.md) | Write each kernel once, over one trait for AVX-512, AVX2 and portable code. |
| [hpke](hpke.md) | Decrypt shares in batches, one in each vector lane. |
| [prio3](prio3.md) | Verify one report in each vector lane. |
| [stock-client](stock-client.md) | The client library uses the stock crates, and one table holds the drafts' differences. |

## Commands and monitoring

| File | Decision |
|---|---|
| [large-uploads](large-uploads.md) | Stream a large upload, and name the lines from which to resume it. |
| [following-a-rush](following-a-rush.md) | The follower previews a bucket until a rush has passed, and requests pass over an address that hangs. |
| [lost-reports](lost-reports.md) | Each node writes its counts of refusals to a lane, and raises alarms on losses. |
| [seeing](seeing.md) | The node that serves the status page asks the others, with the caller's token. |

## The code's shape

| File | Decision |
|---|---|
| [aggregator-layers](aggregator-layers.md) | Each role keeps its own state, above a shared core that knows neither. |
| [server-libraries](server-libraries.md) | Keep Tokio's threads for verification, and a `match` for the admin routes. |

## Test tools and checks

| File | Decision or finding |
|---|---|
| [fleet](fleet.md) | The benchmark's load is an open loop, and only reports that were summed count towards a rate. |
| [browser-fleet](browser-fleet.md) | Simulate browsers from child processes, and test real Firefox too. |
| [simulator](simulator.md) | Run the real drivers and state machines under virtual time and seeded faults. |
| [drills](drills.md) | Record what clients sent and got back under faults, and judge that against the promises. |
| [outside-check](outside-check.md) | A second checker shares no code with the product. |
| [rule-removal](rule-removal.md) | Take out each rule in turn, to see that a test fails without it. |
| [audit](audit.md) | What a model-made reading of the code against its specifications found. |
| [separate-machines](separate-machines.md) | What runs on separate machines showed about power cuts, real links and growth. |
| [figures-of-0.1.0](figures-of-0.1.0.md) | The first release's measurements, with the cases that have not been measured again. |
| [janus-interop](janus-interop.md) | Totals are exact with the Janus server as either peer. |
