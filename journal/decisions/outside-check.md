# A check that shares no code with the product

The [drills](drills.md) build their reports with the product's own encoders and vector kernels, and judge with its own
types. A misreading of a draft would be on both sides of them, and DAP-18 has no other implementation to test against. So
`tools/audit/` was written from the drafts and the manual, by a model that wrote none of the product and did not read its source.
[docs/internals/testing.md](../../docs/internals/testing.md#the-outside-check) describes it.

## Every promise, and what checks it

"Here" is `splitsum-audit`. For the other rows the named test was found by its name, and was not run for this list unless
[the results](#results) say so. A second model, which also wrote none of the product, held the list against the manual at 1073b46.

### The five promises, and the purpose

| Promise | Check |
|---|---|
| P1: an accepted upload is in exactly one batch, or in the ledger | Here: each batch's count, and each bucket's ledger row by reason, against the record |
| P1: no report counts twice | Here: resends, repeats, twins that race under one ID, and counted IDs reused in another hour after all the faults |
| P1: accepted means synced | Here, on separate machines whose logs' writes are [made buffered](#power-loss-that-can-fail). On one machine a killed process keeps what it wrote. |
| P1: a report of an uncollected bucket ends as expired | Not here: it takes 90 days. The simulator |
| P2: the exact sum, with a matching count | Here: every place of every total |
| P2: invalid reports never contribute | Here: seven flaws. Tests show that stock `prio` rejects the three forged proofs. |
| P3: nothing below the minimum, from either operator | Here: 9,999 valid reports, 500 invalid and 2,000 reused IDs are withheld by each, and one more releases exactly 10,000 |
| P3: collecting again gives the identical result | Here: byte for byte, through any node, after a DELETE, and after every node has rebooted |
| P3: late reports are refused | Here: the load's own stragglers, and two more for each full batch |
| P4, and "neither cluster sees a measurement": storage and logs | Here: planted shares in files, at the default log level. `tests/drills/logging.rs` has the other levels. |
| P4: messages | Here, indirectly: each operator's memory is sampled for the other's shares. Drills read the jobs between operators. |
| P5: only retry signals and delays | Here: every status, every refusal's reason, and progress within three minutes of the last fault |
| They hold through crashes, power cuts, pauses, partitions, and one empty or old disk | Here |
| They hold with one damaged disk or wrong clock | Not here. Drills, whose clocks [were not really wrong](#wrong-clocks-that-never-ran) in 0.1.0 |
| They hold with another operator's software | Not here. Runs with Janus under DAP-09; **nothing under DAP-18** |
| Exact hourly totals, in batches of 10,000 or more | Here: those are its tasks, with reports dated in past hours |
| 3,000 reports/s, and 60,000/s | Here at 64,000/s, for five minutes. Drills also run at 3,000/s. |
| 60,000/s **for hours** | Not here: reports are made ahead, and an hour's would take 430 GB. |

### The manual

| Page | Promise | Check |
|---|---|---|
| README | `demo` is exact, and the commands shown work | `tests/interop/commands.rs` |
| README, Performance, Sizing | The rates and costs | `splitsum bench`; not repeated here. Sizing's tables are extrapolated. |
| Promises | R1, R2: success means an open bucket, and a refusal stored nothing | Here: collections race uploads, and refused reports must be absent |
| Promises | R3 to R8: both sides count the same reports | Here by their effect: no batch is withheld, both ledgers agree, and no valid report is rejected. Drills compare resent jobs' bytes. |
| Promises, Prio3 | R9: false joint randomness costs only that report | Here, under both drafts |
| Promises | R10: an ID is kept while it is admissible | Here only for minutes. Forgetting is in the simulator. |
| Promises | R11: a waiting request closes nothing, and no batch closes before its end | Here: the short batch, and a full one in the present hour. The grace period is not checked. |
| Promises | R12 to R14: seals, overlap, and the first result wins | Here, for batches of one bucket. The Helper's checksum test: `tests/interop/helper.rs` |
| Promises, Replication | R15, R16: replicas come back safely, and a power cut heals by itself | Here, under load and further faults |
| Promises, Threat model | R17, R18: shares, sums, keys and tokens are not on a disk in the clear | Here for shares, sums of one report, verify keys and tokens. Drills also open the files with the storage key, and know the HPKE keys. |
| Promises, Threat model | Each credential opens only its own door | Here for a missing collector's token and a wrong Leader's. `tests/operators/access.rs` |
| Promises, Threat model | Client addresses are never stored or logged | `tests/drills/logging.rs` |
| Promises, Operation | The ledger balances, and counts copies | Here, for both operators |
| Promises, Replication | Finished reports leave the disk within minutes | Not judged here |
| Conformance, Clients | Uploads, keys and collections follow each draft | Here, by a second reading of both. Jobs between the operators are not seen. |
| Conformance | Repeated or undecryptable uploads get success; too early or too old ones are refused | Here, six weeks either way. The exact edges are not checked. |
| Conformance | Limits on connections, headers, bodies and time | `tests/drills/limits.rs` |
| Conformance, Clients | Janus, `@divviup/dap` and a browser work unmodified | `tests/interop/janus.rs`, `tools/interop/run.sh`. |
| Prio3 | Count, Sum and Multihot match `prio` and the vectors | `crates/crypto`. Here only Histogram and SumVec |
| Prio3 | No branch or address depends on a secret | `crates/crypto/tests/branches.rs` for branches. Addresses were [traced once](../measurements/audit.md#constant-time), and **no test repeats that**. |
| Clients | The client resends the same bytes, `--follow` skips no batch, and a collection that is given up closes nothing | `tests/interop/commands.rs` |
| Clients, Threat model | Each operator's authority vouches for that operator alone | `tests/operators/access.rs` |
| Deployment | The steps give a first total, and any node serves any request | Here: its clusters are made by `init`, `join`, `propose` and `accept` |
| Deployment | Private files, no core dumps, and admin and metrics off public addresses | `tests/operators/files.rs` |
| Deployment | The systemd unit and the image work | **Not run**, as the page says |
| Deployment | TLS versions, groups and no resumption | `crates/server/src/tls/tests.rs` |
| Tasks, Configuration | Files are read as described, mistakes are named, and tasks can be imported and ended | `tests/operators/{files,tasks}.rs` |
| Operation | Uploads go on while the Helper is gone | Here for seconds. `scenarios/helper-outage.toml` for minutes |
| Operation | Overload gets 503 in bounded memory | `tests/drills/overload.rs` |
| Operation | Keys and tokens rotate without loss | `tests/operators/{rotation,loaded}.rs` |
| Operation | `key reset-admin` ends the old token and its invitations | `tests/operators/access.rs` |
| Operation | A node renews its certificates | `tests/operators/rotation.rs` |
| Operation, Replication | A removed node is neither answered nor called | `crates/multiraft/tests/hosts/access.rs` |
| Operation | Nodes are added, drained, replaced and recovered; a zone can be lost | `tests/operators/{elastic,local}.rs` |
| Operation, Monitoring | Alarms, metrics, alerts and the dashboard | `tools/interop/run.sh`, `tests/operators/files.rs`. Grafana is not run. |
| Upgrades | A stored cluster carries on, and a newer format is left alone | `tests/operators/upgrade.rs`. Here with `--upgrade-from` |
| Replication | Failover within a second | `crates/multiraft/tests/hosts`. Not timed here |

### New with format version 2

A third model, which also wrote none of these features, listed them from the manual and the changelog at 4e9c2bd. `sim` is
`crates/lab/tests/sim`. As above, a test that is only named was found by its name.

| Promise | Check |
|---|---|
| Old and new nodes mix under load, and the version rises once all are new | Here, under faults and with bad disks |
| A cluster can go back until then, or be held; old logs keep their meaning | `tests/operators/upgrade/rolling.rs`, `crates/state/tests/released.rs`. **Going back is not tried here.** |
| R7a: a job may span buckets, and no refused report joins it | Here: strays into open and closed hours share requests with the main stream |
| Late reports do not slow a drain | `sim/late.rs`. Not timed here |
| No refusal counts twice, and only a crash loses one | Here, for closed batches and both wrong times; 503s only from above. Other reasons and the 10 s under faults: `sim/losses.rs` |
| R7b: a report that is too early is sent again; wrong clocks raise alarms | `tests/operators/peer.rs`, on real processes; `sim/too_early.rs` |
| R2a: full disks drain by themselves | `tests/full_disks`. One full disk: the drills `random` and `churn` |
| R2b: no data on tmpfs; `/readyz`, and the notice before a stop | `tests/operators/deployment`. Stops with the notice are among the faults here. |
| R5, R5a: test jobs, paused and repaired tasks, and jobs that fit a proxy | `sim/foreign_helper`, `tests/operators/peer.rs`. Here only that no test report is in a ledger |
| R11: a short batch fails only when it can take no more | `sim/waiting.rs`. Here only that one which can is left waiting |
| R4: retired keys stay open, and can be imported | `tests/operators/keys.rs`, `sim/keys.rs` |
| R18: task IDs are hashes, the Helper has a policy, and removal revokes a node | `tests/operators/agreeing.rs`, `crates/multiraft/tests/hosts` |
| Idle and stalled clients keep no one out | `tests/drills/connections.rs`, the drill `browsers` |
| Lost reports fail `status`, and a node never waits for its log | `tests/operators/seeing.rs` |
| Set-up commands can race or be killed | `tests/operators/races.rs` |
| `--follow` repeats nothing, `upload` needs no Helper, and Firefox uploads | `tests/main_job/{following,saved_keys}.rs`, `tools/interop/run.sh` |

## Choices

| Problem | Chosen | Instead of |
|---|---|---|
| Stock cryptography costs about 200 µs a report, or 12 cores at 60,000/s | Make the reports first, dated in past hours | Tasks with batches of seconds, which are not the real ones and tie the reports to a start time |
| Partitions on one machine | A network namespace for each node, and a neighbour entry that loses its packets | Proxies, which acknowledge what they then drop and cost a copy of every byte |
| Messages travel under TLS | Search memory, where a node's own shares prove that the search works | A proxy between the operators, which drills have, and which sees nothing inside a cluster |
| Forging false joint randomness without a prover of its own | A chunk length of 8, which divides the vector, so a proof of zeros holds | The default of 10. So only the histogram has a part-filled chunk here. |

## The checker's own mistakes

Its first two runs failed for four reasons, all its own. Each was settled from the draft's text or the manual, and each
check is as narrow as before.

| It had | But |
|---|---|
| DAP-09 reports dated anywhere in the present hour | Those over five minutes ahead are rightly refused, and the rest held. They are now dated in its past. |
| Sent the collector's token to the Helper as a wrong token | It then found that token in the Helper's memory. It now sends a random one. |
| Expected `hpke_unknown_config_id` under DAP-18 | "Input Share Decryption" there demands `hpke_decrypt_error`. |
| Expected `unauthorizedRequest` under DAP-18 | That draft has no such problem type. It now expects 401. |

## Can it fail?

Its tests plant a loss, a double count, a loss hidden by a double count, a short batch, a changed result, a wrong ledger and
a leak. On running clusters, once:

| Planted | Found |
|---|---|
| All six disks put back by one second, which is outside the fault model | 16 findings: lost reports in both tasks, wrong ledgers, and reused IDs that counted |
| A Leader node searched as if it were a Helper's | The Leader's input and output shares, and the collector's token, in its memory |

On separate machines, at 1073b46, the second of these was repeated and found the same three.

## Wrong clocks that never ran

From e075ba3 on, the binary exported `jemalloc` as `malloc`, and hung before `main` under libfaketime. The drill never asked
whether the node had come up. So each clock fault only kept a node down, in the drills of 1073b46 below too. The
[export is gone](upload-path.md), and a clock fault now fails unless the node's `Date` shows the wrong time. With the export, that
check was seen to fail.

## Results at format version 4

6 January 2027. A model that wrote none of the product made these runs, on release builds: first of d30e703, and again of 344ea59,
after the last change to the nodes. **No promise was broken, and no run failed,** but for a control that had to. One
[loss of speed](#one-connection-a-node-among-a-thousand) was found, and is not fixed.

### What is promised

The README and [the promises](../../docs/concepts/promises.md) make the same five promises, at 3,000 and at 60,000 reports a second. These rules and
mechanisms are new or changed.

| Promise | Check |
|---|---|
| R1, R16b: an entry in the shared log is durable, and damage to it loses nothing | Here, through power losses. The drills `disks` and `random` damaged it ten times. |
| R17: the folder `shared` holds no share | Here: it was also searched by itself, and the Leader's showed the planted ciphertexts and nothing else. Drills decrypt it too. |
| R1, R2: one HTTP server gives each upload its true answer | Here under HTTP/1.1 and HTTP/2. Browsers and Oblivious HTTP only in drills. |
| The handshake's own cryptography, and the new kernels | Here, against stock `rustls`, `prio` and `hpke`, with IFMA and with AVX2 |
| R3: claims that are gathered on one node count an ID once | Here: resends, twins and reused IDs |
| R19: 0.3.0 nodes run beside new ones until the raise | Here, under faults, and with a whole cluster's power loss within 5 s of its raise. Going back is not tried. |
| R8: a wrong clock condemns no report | Drills, for one clock at a time |
| R11a: a seal waits for a rush | Here only that every such batch came out, and was right. The limit is not checked. |
| R2c, R7d, R11b, R14a, R14b: ends, starts, withdrawals, and no count before the result | **Not here** |
| R16a: old copies of every disk serve nothing. R18b: nonces | **Not here** |

### Power loss that can fail

The separate machines' power loss keeps direct writes, and the log's are direct, so earlier runs could not have shown a missing sync. This
time a preloaded library took `O_DIRECT` out of each node's `open64`, and the flags of the open files showed that it had. A power loss then
dropped whatever was not synced, and the node's marks were deleted too.

As a control, that library also skipped `fdatasync` on the Leader's shared log. Two power losses of the Leader then gave **72 findings**: lost
reports, changed results and wrong ledgers.

Each run had 3 + 3 machines of 4 cores, and two that ran `drive`, with two tasks of each draft. Each cell has d30e703 and then 344ea59.

| Separate machines | The usual rate | The peak | From 0.3.0 |
|---|--:|--:|--:|
| Offered a second | 4,000 | 60,000 | 8,000; 3,000 |
| Accepted a second during the load, with repeats | 4,031; 4,035 | 50,711; 54,831 | 7,914; 3,040 |
| Seconds of load | 200 | 80; 90 | 130; 140 |
| Power losses | 11 | 5; 6 | 13 |
| Of those, of a whole cluster | 8 | 4 | 7 |
| Other faults | a partition, a pause, an empty disk | none; a partition | 300 IOPS for 80 s |
| Reports sent | 848,538; 848,461 | 5,017,437; 5,626,377 | 1,091,774; 462,145 |
| Batches held to equality | 201; 203 | 111; 118 | 261; 110 |
| Batches held to bounds | 7; 5 | 17; 22 | 11; 6 |
| The slowest collection, in seconds | 196; 198 | 61; 87 | 32; 16 |

The rates are averages, which include the times without a Leader. No node ended by itself. `search` ran on every node throughout, and found no
leak. Up to half of a Leader node's passes called themselves blind, since it also ran before the load and after the reports had left the disk.

**Hourly batches now race their uploads less.** The check's strays are enough to count as a rush, so a seal is held until they stop. That fits
the slow collections, which took about as long as the load. The runs from 0.3.0 therefore had buckets of 4 s and a `max_report_age` of 30 minutes, where a
hold lasts 2 s at most. The drills' short buckets race too.

### On one machine

Each had 8 virtual cores for both clusters and the checker.

| The outside check | Seed 2 | Seed 4, AVX2 | Seed 1, from 0.3.0 | Seed 3 |
|---|--:|--:|--:|--:|
| Offered a second | 3,000 | 16,000 | 32,000 | 48,000 |
| Accepted a second during the load, with repeats | 3,052; 3,095 | 17,262; 17,269 | 32,193; 32,169 | 46,713; 49,517 |
| Seconds of load | 90 | 75 | 90 | 75 |
| Faults | 29; 30 | 20 | 27 | 24 |
| Batches held to equality | 68; 66 | 30; 31 | 67; 62 | 76; 90 |
| Batches held to bounds | 4; 6 | 6; 5 | 13; 18 | 20; 6 |

The first run with AVX2 was of a34b0d8.

| Drill, with its file unchanged | Faults | Reports accepted | Batches held to equality | To bounds |
|---|--:|--:|--:|--:|
| `relay` | 16 | 98,817; 98,847 | 18 | 0 |
| `browsers` | 6 | 456,000; 453,489 | 161; 159 | 0; 2 |
| `mid-job` | 7 | 180,055; 180,056 | 29 | 0 |
| `one-node` | 6 | 2,550,109; 2,550,336 | 40 | 0 |
| `helper-outage` | 3 | 990,289; 990,293 | 150; 151 | 0 |
| `burst`, 344ea59 only | 2 | 1,571,166 | 25 | 0 |
| `burst`, AVX2, which fell behind its rate | 2 | 1,462,518; 1,061,584 | 25; 23 | 0; 2 |
| `disks` | 150 | 3,262,510; 3,238,195 | 204; 210 | 1; 2 |
| `churn` | 128 | 4,769,861; 4,842,862 | 264; 272 | 0; 3 |
| `random` | 128 | 6,140,749; 6,022,813 | 357; 355 | 0 |
| `large` | 183 | 333,717; 390,699 | 10; 11 | 5; 1 |
| Every kind of client at once | 48 | 4,818,203; 4,116,673 | 163; 134 | 40; 29 |

The last is no file in `scenarios/`. It offered 25,000 reports a second over HTTP/2, through a relay, in bulk, on new connections and from
browsers, which overloaded the machine, with every kind of random fault but a full disk. At d30e703 it also passed with seed 2 and AVX2, as did
`disks` with seed 7. At a34b0d8, `disks` with seed 8, `ci-browsers` and `large` passed.

**Not covered:** hours of load, 60,000 a second *accepted* on average through faults, another operator's software, real browsers, full
disks beyond the drills' one, and torn sectors. Nothing independent speaks to the gateway under faults.

### One connection a node, among a thousand

`large` keeps its promises, but takes only 1,600 to 1,900 of its 3,000 reports a second, and the nodes that were looked at took under a fifth at the first try. Its
fleet has one connection to each node, which must carry six uploads a second. The same clusters were then run for 30 s with no faults, once each, on
different machines:

| Nodes | Connections a node | Accepted a second |
|---|--:|--:|
| 0.3.0 | 1 | 2,990 |
| 344ea59 | 1 | 1,879 |
| 344ea59 | 12 | 2,972 |
| 344ea59, with the change below | 1 | 1,849 |

Where the tick is long, the [pace](../measurements/a-thousand-at-the-peak.md) leaves at least 225 ms between a node's entries, even for a lone connection. That
looked like the whole cause. The pace's model showed 3.95 uploads a second, and all six once that limit was scaled by the sockets served. But real nodes
gained nothing, with or without faults, so the change was dropped. (In the run above, the drill's proxies also ran out of files.) The next suspect is the lane's
round, which at that tick waits up to 100 ms for senders that are out of step. The scenario was left as it is. 0.3.0's own `large` ran only on a machine that
lost much of its time to its host, where it took 1,078 a second, so it says nothing.

To see what that change would cost, `bench --nodes 1000 --rate 60000 --seconds 45` ran with and without it on each of two machines. All four totals were exact, with every
upload taken at the first try. **Only one run, with the change, counted as sustained.** In both of 344ea59's, the oldest pending report reached 10 or 11 s, at yardsticks of 315 and 281 µs.

### Tests that were replaced

The same model read the changes since 0.3.0 to most tests under `tests/`, to the simulator's tests of clocks and waiting, to the tests of hosts, and to the drill's recorder. It did not run
them. No file in `scenarios/` changed, and the outside check only gained an assertion. Four tests ask for less than they did:

| Test | Asks for less | Because |
|---|---|---|
| The stock front end answers alike | It no longer compares two HTTP servers, and only pins each status. | There is one server. |
| Heads are never on a disk in the clear | The planted body may be in three to six files, and not just three. The secret must still be in none. | The shared log may hold it too. |
| The transcript of format 2 | Checkpoints are compared by state, and not by bytes. | Nothing writes that layout. |
| Few connections may send much | It is gone. | Wide windows are no longer rationed. Other tests bound the memory. |

### After the allocator's change

A model that wrote none of the product repeated the check on a release build of 05cdc3c, which gives jemalloc two arenas. **No promise was broken, and no run failed.**
The exported symbol has the type that jemalloc reads and overrides a weak one, and the binary's own statistics show `opt.narenas: 2`. Each run had one
machine of 8 virtual cores. Power losses that drop unsynced writes were not repeated.

| The outside check, for 60 s | Seed 2 | Seed 4, from 0.3.0 | Seed 1, from 0.3.0 | Seed 3 |
|---|--:|--:|--:|--:|
| Offered a second | 3,000 | 3,000 | 32,000 | 32,000 |
| Minimum batch size | 500 | 500 | 10,000 | 10,000 |
| Accepted a second during the load, with repeats | 3,090 | 3,067 | 32,107 | **23,781** |
| Batches held to equality; to bounds | 89; 7 | 91; 5 | 42; 14 | 38; 18 |

The drills `relay`, `browsers` and `mid-job` passed unchanged, with 98,809, 460,094 and 180,054 reports accepted. They held 207 batches to equality, and one to bounds.

With seed 3, the two DAP-09 tasks fell behind, at 3,600 of their 8,000 a second each. The cause was not found. With no faults, the same machine sustained 32,000 a second
under DAP-09, at 107 and 106 µs a report with two arenas, and at 105 and 109 with 32. Seed 3 then ran on six other machines, to compare the settings. With two arenas they accepted
28,935, 33,401 and 33,687 a second, and with 32 arenas 32,976 and 33,687. None of those five broke a promise. Nor did the sixth, with 32,
whose DAP-09 tasks fell behind in the same way, at 3,300 a second each. So the shortfall does not need two arenas.

## Results at format version 3

5 January 2027. A model that wrote none of the product made these runs. **In a release build of fae37aa, no promise was broken,
and no run failed.** An earlier build failed the check, and [the check was replaced](#reused-ids).

### What is promised

The README and [the promises](../../docs/concepts/promises.md) still make the five promises above. These rules are new or changed. A test that
is not "here" or a drill was not run for this list.

| Promise | Check |
|---|---|
| R3, R10: an ID counts once among a task's open batches, and leaves with its batch | Here: see [Reused IDs](#reused-ids). That the disk is freed is not judged. |
| R1, R2: paced uploads, over HTTP/1.1 and HTTP/2, get their own true answers | Here, and the drill `browsers` |
| The five promises hold through a relay | The drill `relay`. **Nothing independent speaks to the gateway under faults.** |
| R19: 0.2.0 nodes run beside new ones until the raise | Here, under faults. Going back is not tried. |
| The AVX2 kernels give the same answers | Here, in one run with `SPLITSUM_CPU=avx2` |
| R5b, R14a, R18a: one set of parameters, an imported task's start, and the gateway's keys | **Not here** |
| R2a: a full Leader still drains | **Not here** |

### The runs

Each run on one machine had 8 virtual cores for both clusters and the checker. Batches had a minimum of 10,000, or 1,000 at the
lowest rate.

| The outside check | Seed 2 | Seed 4, AVX2 | Seed 1, from 0.2.0 | Seed 3 | Separate machines |
|---|--:|--:|--:|--:|--:|
| Offered a second | 3,000 | 16,000 | 32,000 | 48,000 | 60,000 |
| Accepted a second during the load, with repeats | 2,762 | 15,987 | 30,913 | 46,204 | 56,412 |
| Seconds of load, and faults | 90, 30 | 75, 20 | 90, 28 | 90, 27 | 145, 15 |
| Reports sent | 309,307 | 1,363,614 | 3,068,746 | 4,530,108 | 8,975,495 |
| Batches held to equality | 62 | 26 | 62 | 74 | 169 |
| Batches held to bounds | 10 | 10 | 18 | 42 | 55 |
| The slowest collection | 16 s | 11 s | 26 s | 15 s | 24 s |
| Findings | 0 | 0 | 0 | 0 | 0 |

No higher rate was tried. In the upgrade, both clusters had raised their format after 46 s.

The separate machines were three of 8 cores for the Leader, three of 4 for the Helper, and two that ran `drive`. They had eight power
losses, four of them of a whole cluster, three pauses and four partitions. A power loss dropped unsynced writes and the node's marks.
Both ledgers balanced and agreed, and no node ended by itself.

| Drill, with its file unchanged | Faults | Reports accepted | Batches held to equality | To bounds |
|---|--:|--:|--:|--:|
| `one-node` | 6 | 2,550,137 | 40 | 0 |
| `mid-job` | 7 | 178,910 | 29 | 0 |
| `browsers` | 6 | 445,923 | 162 | 0 |
| `helper-outage` | 3 | 988,456 | 151 | 0 |
| `relay` | 16 | 98,171 | 18 | 0 |
| `relay`, seed 2, AVX2 | 16 | 94,606 | 18 | 0 |
| `burst`, AVX2 | 2 | 1,442,813 | 24 | 0 |
| `disks` | 150 | 3,148,365 | 209 | 3 |
| `churn`, with 16 wrong clocks | 128 | 4,713,662 | 259 | 3 |
| `random`, with 16 wrong clocks, twice | 128 each | 5,914,720 and 5,864,179 | 358 and 349 | 0 and 1 |

**Not covered:** hours of load, slow disks, another operator's software, and the drill `large`. The separate machines had no bad
disks and no search for leaks. Their power loss keeps direct writes, so a missing sync of the log would still not show.

### Reused IDs

At e6d4558 all three runs failed, in every task, for one cause. The check sent 2,000 new reports under the IDs of released batches
into the batch that is one report short. Shards now forget those IDs, so the reports counted, and that batch was released.

R3 was changed to allow this, so the check held the product to a rule that it no longer has. But the change had reached the main
branch without this check being run. 24c22ed replaced that part, and the model that made these runs read it for strictness:

- The IDs that must never count now come from open batches. They still span the load and its faults, and still go to the short batch.
- IDs of released batches go, twice each, to an hour of their own, where each may count once. That batch is one of each task's that
  are held to bounds, though its count settles its totals.
- One ID of each released batch goes to that same batch, which must refuse it.

### What reading found

The same model read the paced workers, HTTP/2 on their threads, admission, the key schedule, the gateway and X25519 on doubles. It
found one fault, which was fixed and was never reproduced. A node that stopped while an HTTP/2 upload was still being written could
answer 400, a definite refusal, for a report that might count (R2).

One race is left. If a drain runs out of time, a worker could poll a timer of the runtime that has just been shut down, and the process
would abort instead of exiting. That did not happen in 30 tries.

## Results at format version 2

**No count or total was wrong. One run found a wrong reason in the ledger, which was fixed.** Unless noted, the nodes were a release
build of 4e9c2bd without that export. The machine's 32 cores were shared with compilers, at a load average of up to 210. So many runs
fell well short of the rate that they offered, and none says anything about speed.

| The outside check | Upgrade, seed 1 | Upgrade, seed 2 | Seed 3 | Seed 3 at 60209ff, debug build |
|---|--:|--:|--:|--:|
| Seconds of load, and faults | 120, 26 | 90, 25 | 75, 24 | 75, 24 |
| Offered a second | 24,000 | 32,000 | 24,000 | 24,000 |
| Accepted a second during the load, with repeats | 8,611 | 23,889 | 24,002 | 23,890 |
| Reports sent | 2,948,016 | 2,963,971 | 1,855,492 | 1,855,332 |
| The Helper's and the Leader's raise, in seconds | 44, 71 | 45, 66 | | |
| Batches held to equality | 77 | 63 | 171 | 174 |
| Batches held to bounds | 291 | 121 | 13 | 10 |
| Final refusals that clients saw | 135,162 | 145,564 | 46,201 | 55,322 |
| Of those, demanded of the ledger | 120,038 | 114,037 | 27,192 | 30,506 |
| In the ledger | 126,258 | 119,332 | 45,966 | 55,092 |
| Findings | 0 | 0 | **1** | 0 |

- **The finding.** The ledger had three `invalid_message` refusals, though every request was sound. A body that broke off got 400, and was
  counted so. A test reproduced that, and such a body now gets 408 and counts as `too_slow`. The three requests themselves were not traced.
- **Strays at first went into every hour.** Each fault leaves a few unanswered, so in the two upgrades most batches were held only to
  bounds. Strays now go into a third of the hours. An unanswered try that was sent after its batch's result no longer widens the bounds.

| Drill, with its file unchanged | Faults | Reports accepted | A second | Batches held to equality | To bounds |
|---|--:|--:|--:|--:|--:|
| `ci` | 26 | 33,137 | 640 | 45 | 0 |
| `ci-browsers` | 16 | 11,536 | 340 | 150 | 3 |
| `browsers` | 6 | 306,073 | 1,900 | 152 | 9 |
| `burst` | 2 | 1,559,555 | 31,000 | 24 | 1 |
| `mid-job` | 7 | 132,983 | 1,600 | 30 | 1 |
| `helper-outage` | 3 | 988,300 | 3,000 | 151 | 0 |
| `one-node` | 6 | 1,755,321 | 19,000 | 41 | 0 |
| `running` | 0 | 590,082 | 9,800 | 44 | 0 |
| `random`, with 16 wrong clocks | 128 | 2,298,389 | 4,200 | 403 | 7 |
| `churn`, with 16 wrong clocks | 128 | 2,077,029 | 4,400 | 335 | 11 |
| `disks` | 150 | 1,326,093 | 3,100 | 287 | 13 |

The last three offer 12,000 a second, and accepted about twice as many reports at 1073b46 on idle machines. No control run tells the busy
machine from a slower product. `large` was not run. No node ended by itself.

`tests/drills/overload.rs` passed in a debug build, and no node took over 86 MB. But its throttled Leader shared its core with the compilers, and
accepted 43 reports a second after a measured capacity of 430. The test sets no floor for that. A second run, on a machine that grew quiet, was as
slow, and was stopped after four minutes. So its set-up was tried on release builds side by side, all under one fleet: bulk uploads of 800 KB on
192 connections for 45 s, to a Leader with an eighth of a core. The machine was busy, and each figure is one run.

| `requests_memory_mb` | Build | Reports aggregated | Requests that got 503 |
|--:|---|--:|--:|
| 1 | 0.1.0 | 9,472, 9,083 and 9,984 | 5,178 to 5,627 |
| 1 | Before the fix | 3,328 | 549 |
| 1 | After the fix | 33,253 and 34,560 | 329 and 447 |
| 2 | 0.1.0 | 26,112 | 5,014 |
| 2 | Before the fix | 62,720 | 202 |
| 64, the default | 0.1.0 | 8,113 to 50,142 in four runs | 1 to 59 |
| 64, the default | Before the fix | 13,765 to 33,772 in four runs | 0 to 7 |

**The loss was real, and is fixed. It was a deadlock among bodies larger than half of `requests_memory_mb`.** Bodies that are
still arriving may hold half of that memory in parts. The other half was too little for any of them to finish, so they waited for each
other until their 10 s ran out. Such a body now takes no part, and queues for the whole only when no other holds one. A unit test in
`crates/server/src/http/dap/body.rs` fails without that. Bulk uploads are too small to meet this at the default, where the runs
vary too much to tell the releases apart. With the fix, the overload test passed unchanged in a debug build, and its Leader
accepted 479 reports a second after a measured capacity of 578. The fix's author made these runs.

## Results

These are for format version 1.

**At 1073b46, in release builds, no promise was broken** in the outside check, the drills or 10,000 new seeds. No run failed,
so none was repeated. All machines were virtual AMD EPYC (Zen 5).

### The outside check

Each run had 3 + 3 nodes, and offered 64,000 reports a second over two tasks of each draft, with repeats on top. Batches were
hourly, with a minimum of 10,000.

| | One machine | Separate machines, first | Second |
|---|--:|--:|--:|
| Seconds of load | 120 | 300 | 300 |
| Faults | 40 | 31 | 28 |
| Reports sent | 7,884,372 | 19,575,140 | 19,575,176 |
| Accepted a second, over the whole load | 63,709 | 62,685 | 61,854 |
| Invalid reports accepted, and then rejected | 151,837 | 372,332 | 367,022 |
| Of those, with false joint randomness | 10,782 | 26,769 | 25,944 |
| Repeats and reused IDs accepted | 116,266 | 273,400 | 267,653 |
| Refused as late | 207,708 | 722,478 | 972,248 |
| Sent again after no answer | 57,385 | 155,052 | 187,285 |
| Counted in results | 7,353,015 | 18,152,686 | 17,890,213 |
| Batches held to equality | 185 | 458 | 455 |
| Batches held to bounds | 11 | 26 | 29 |
| Unanswered reports that made those bounds | 11,705 | 37,822 | 23,056 |
| The slowest collection | 22 s | 10 s | 10 s |
| Searched for leaks: files, and memory | 18 and 10 GB | 145 and 76 GB | 136 and 71 GB |

The rates are averages: uploads wait while the Leader has no majority. Reports are late because collections race them on purpose.

**One machine:** `run --rate 64000 --seconds 120`, with the default seed. The nodes and the checker shared 16 cores, and a long
load test had the machine's other 16 and the same disk.

**Separate machines:** 8 cores for each Leader node and 4 for each Helper node, with 8 GB data disks, set up as
[Deployment](../../docs/guides/deployment.md) says. Four more machines of 8 cores each ran `drive` for one task. Their network is tunnelled
through their own cores. `search` ran on every node throughout: 331 passes finished, and five more found their node gone.

| Faults on separate machines | First | Second |
|---|--:|--:|
| Power loss of one node, which also loses its marks | 4 | 3 |
| Power loss of a whole cluster; the last two of each run together | 4 | 4 |
| SIGKILL or SIGTERM | 4 | 3 |
| Pause of a node, or of the whole Helper | 3 | 3 |
| Empty disk | 4 | 4 |
| Old disk, with and without marks | 4 | 4 |
| Partition, one way or both: of nodes, links, operators or clients | 8 | 6 |
| 5% loss and 30 ms of delay on one node | 0 | 1 |

Faults overlapped, but a bad disk waited until its cluster had recovered. No node ended by itself.
Two things showed in the logs:

- A node lost power half a second after it had started on an empty disk. It reported one new replica as damaged, and was whole at the end.
- After a Leader node's pause or a cut, `h2` warned that a connection had too many streams which its client had reset.

### The drills

Each ran with its file unchanged, on a machine of 8 cores that ran nothing else.

| Scenario | Faults | Reports accepted | Batches held to equality | To bounds |
|---|--:|--:|--:|--:|
| `burst` | 2 | 1,562,081 | 25 | 0 |
| `mid-job` | 7 | 175,525 | 28 | 1 |
| `helper-outage` | 3 | 989,138 | 150 | 0 |
| `one-node` | 6 | 2,550,095 | 40 | 0 |
| `random` | 128 | 5,755,302 | 344 | 3 |
| `churn` | 128 | 4,781,187 | 269 | 4 |
| `disks` | 150 | 3,054,551 | 191 | 0 |
| `large` | 183 | 407,685 | 13 | 0 |
| Other seeds: `random` 11; `churn` 12, 14, 16; `disks` 13, 15, 17, 18; `large` 19 | 1,295 | 31,852,140 | 1,848 | 9 |

`tests/drills/overload.rs` passed too. The throttled Leader answered 12,340 requests with 503 and the Helper 1,197, and no node
took over 216 MB.

### The simulator

Seeds 20,000 to 29,999 passed, in two ranges of 5,000. Each range reached all 34 coverage marks. The mark `LogPurged` was
counted for 5,000 seeds of each, which shows that every seed ran.

### Earlier runs

| Commit | Run | Result |
|---|---|---|
| 5e60add | One machine, `--rate 64000 --seconds 90` | No promise was broken: 5.9 million reports, through 30 faults. |
| 1a95487 | A rehearsal on separate machines, with 15.7 million reports | None was broken. A mistake in the fault script left a Leader node down for 89 s, so the old disk was never put in. |
| 1a95487 | The eight drills, the overload test, and seeds 40,000 to 41,999 | All passed. |

## After the crates were split

The same checker ran once more on the new layout, in a release build of the code at 0f80856 with two messages reworded:
`splitsum-audit run --upgrade-from` a build of 0.1.0, `--rate 24000 --seconds 90 --seed 4`. No promise was broken in 2.3 million
reports, through 25 faults and the upgrade of all six nodes. 43 batches were held to equality, and 13 to bounds.

Simulator seeds 100,000 to 109,999 passed at 05931e7, in three ranges that each reached every coverage mark.
