# Checking the promises from outside

This check is model-made, by a model that wrote none of the node. [docs/guides/drills.md](../../docs/guides/drills.md) describes the tool.
Every run was on one 32-core machine that other work kept at a load average of 20 to 290, so rates hold and latencies say
little.

## What is promised, and what checks it

| Promise | Source | Check | Result |
|---|---|---|---|
| An accepted report is in exactly one batch, or in the ledger's rejected count | P1 | Each batch's count, and each bucket's ledger by reason, against the history | held |
| A repeat or a resend never counts twice | P1, R3 | 1% of reports are repeated, and every unanswered try is resent | held |
| A definite refusal stored nothing | R2 | Refused reports are left out of the expected count | held |
| The ledger balances, and both operators' agree | promises.md | Every bucket, at the end | held |
| A result is the exact sum, without invalid reports | P2, R9 | Every total. 1% of reports are forged, in six ways | held |
| A job is sent, and answered, again with the same bytes | R4, R6 | A proxy between the operators. Changed requests show only under DAP-09, where a job has a name | held |
| No batch closes below its minimum, unasked or before its end | P3, R11 | A task whose batches straddle the minimum; collectors that ask at once | held |
| Collecting again gives the same result, and overlap is refused | P3, R14 | After each result, through a node drawn at random | held |
| A late report is refused | P3 | One after each result, and the fleet's own stragglers | held |
| No disk, log or message between operators holds a measurement or the other's share | P4, R17 | Planted reports, searched for in the clear and under the storage key | held |
| Keys and sums are encrypted at rest | R18 | The same search | held |
| No share, key, token or client address is logged, at any level | R17 | `tests/drills/logging.rs` | held |
| A finished report leaves the disk within about a minute | replication.md | Once, by hand, before segments were reused: 130 MB of lane logs fell to 36 KB within 30 s of a drill | held |
| Overload gives 503 with `Retry-After`, in bounded memory, while `hpke_config` answers | P5 | Every status in each history; `tests/drills/overload.rs` (peaks of 95 to 204 MB) | held |
| Uploads go on while the Helper is gone | operation.md | `helper-outage.toml`: 2,998 of 3,000 a second, over a run with five minutes of outage | held |
| A node with an empty, old, damaged or full disk recovers, and a power cut heals | replication.md | Within three minutes, under further faults. The longest seen took 26 s | held, but see finding 3 |
| One wrong clock changes nothing | architecture.md | 10 minutes to 400 days, either way. The nodes' logs bore the wrong dates | held |
| Connections, headers, bodies and slow clients are limited | conformance.md | `tests/drills/limits.rs` | findings 1 and 2 |
| When one node fails at 30,000/s, the others accept 99.9% at once, with a 99th percentile of 250 ms | the target | `one-node.toml`, twice: 100% in all six faults. In five, 43 to 173 ms, then 10 to 43 ms at ce5d277. After a Leader node's crash, **295 ms** both times | **missed in both runs**, at a load average of 20 in the second |

Not checked here: writes that a real power cut loses, a disk that hangs, expiry, key rotation under faults, traffic inside a
cluster, throughput under overload, and progress *during* a fault. A drill demands progress only after the last fault, so a
cluster that stalls until a partition heals passes.

## Runs of random faults

| Scenario | Seed | At commit | Faults | Accepted/s | Reports | Batches held to equality | To bounds | Result |
|---|--:|---|--:|--:|--:|--:|--:|---|
| random | 1 | 57234ba | 128 | 13,011 | 5,756,144 | 345 | 2 | all hold |
| random | 2 | 57234ba | 128 | 12,965 | 5,736,392 | 345 | 2 | all hold |
| random | 3 | 780a1b4 | 128 | 12,074 | 5,944,018 | 378 | 8 | all hold |
| random | 4 | 780a1b4 | 128 | 12,477 | 5,999,902 | 376 | 4 | all hold |
| churn | 1 | 780a1b4 | 128 | 13,193 | 4,500,898 | 272 | 9 | all hold |
| churn | 2 | 8f97426 | 128 | 13,988 | 4,596,658 | 242 | 8 | all hold |
| disks | 11 | 8f97426 | 150 | 11,155 | 2,902,482 | 191 | 7 | all hold |
| random | 5 | 3cc7b36 | 128 | 12,697 | 5,591,390 | 350 | 5 | all hold |
| churn | 3 | 3cc7b36 | 128 | 13,542 | 5,114,982 | 301 | 5 | all hold |
| disks | 12 | 3cc7b36 | 150 | 11,614 | 3,381,757 | 217 | 7 | all hold |
| random | 6 | bea7221 | 128 | 11,259 | 5,970,463 | 408 | 16 | all hold |
| churn | 4 | bea7221 | 128 | 12,027 | 5,246,299 | 332 | 7 | all hold |
| random | 7 | b84d94d | 128 | 12,187 | 5,367,557 | 339 | 6 | all hold |
| disks | 13 | b84d94d | | | | | | **stopped after 49 s: finding 3** |
| disks | 13 | be80fa7, with the drill corrected | 150 | 11,810 | 3,308,829 | 210 | 4 | all hold |
| random | 21 | ce5d277 | 128 | 12,824 | 5,417,010 | 325 | 8 | all hold |
| random | 22 | ce5d277 | 128 | 13,012 | 5,514,619 | 323 | 3 | all hold |
| churn | 23 | ce5d277 | 128 | 14,423 | 5,407,225 | 298 | 2 | all hold |
| disks | 24 | ce5d277 | 150 | 11,442 | 3,447,060 | 222 | 6 | all hold |

**Every run from 57234ba to b84d94d had weak network faults.** That is the first 14 rows, with 1,708 faults in those that
ended. Until 475d3e4, a partition, one-way cut, lost reply or delay inside a cluster missed every connection that was opened
during set-up. It struck only those opened later, as after a restart, and how many those were is not known. The other kinds
of fault, and those between the operators, were applied in full.

For network faults inside a cluster, count only the last five rows: 684 faults of all kinds, and 23 million reports. The last
four were run side by side, once each, by a second model that wrote neither the node nor the drill. They held 115 network
faults inside a cluster. In seed 22, a partition of a Leader node with no other fault near it moved the lead of six groups.

In all, that is 2,392 faults and 89 million reports in the runs that ended. In each, 7,000 to 91,000 reports never
got an outcome, because a racing collector closed their batch. Most batches were still held to equality, since the count
showed that none of them, or all, were in.

`mid-job.toml` held, with 133 replies lost after the Helper had committed, and 133 jobs answered again. `burst.toml` held,
but the machine got only 967,000 of its 1,575,000 reports through, so it does not show 60,000 a second.

`large.toml` held at ce5d277, on 16 cores: 183 faults among 150 + 150 nodes, 46 of them partitions, at 2,999 of 3,000 reports
a second. All 13 batches were held to equality. This is its only run with working network faults.

The checker can fail. Besides its own tests, a drill that restores every disk from a copy, which no promise covers, reports
the lost uploads under P1.

## Findings

1. **Stalled uploads shut out bulk uploads.** A body was charged its announced size once 16 KB had arrived. So 16 clients
   could hold a node's 64 MB for 30 s with 17 KB each, and every larger upload got 503. An upload is now charged at most four
   times what has arrived, and never waits for memory. Holding it all now takes 16 MB every 30 s, which is dearer but not
   out of reach: a public node still needs limits by address in front of it. Growing while waiting in the queue was ruled
   out by reasoning, not by a run: bodies that each hold a part would wait for each other.
2. **A slow body kept its connection for two minutes.** The direct upload path had no limit on a body's time. The test
   passed before that path existed, and failed after. A body that takes over a second now passes to `hyper`, and gets its 408.
3. **A lane stayed without a leader, and the drill was at fault.** Its voters were nodes 2, 3 and 4. Node 2 lost its disk,
   and control told the lane to move to 1, 3 and 4. The drill took node 2 for recovered, since it held every group that was
   still meant for it, and damaged node 4 before the lane had replaced node 2. With two bad disks of three the lane was right
   to stop. The drill now also waits until no group is moving. The seed and the limits are unchanged, but a seed does not
   repeat the timing, so the diagnosis rests on the nodes' logs and not on the second run. An operator can make the same
   mistake, so replication.md now says when a lost replica stops counting as faulty.
4. **`batch_refused` is also raised when the Helper is merely unreachable.** Its runbook now says so.

## Changed tests, read by a model that did not change them

| Change | As strict? |
|---|---|
| The drill waits until no group is moving (d7d11bc) | Yes. No check is gone, and recovery must now settle every group within the same patience. It no longer strikes a second disk while a lost replica still votes, which no promise covers. |
| The proxy names a caller at each use (475d3e4) | Stricter. Still, no drill fails if its network faults cut nothing. Only the rotation test waits for a partition to show. |
| The simulator's excuse for `outdatedConfig` (20cf4d7, bd823e6) | The first was looser, and the second mends it. Against the original, an old report now also needs a closed key, and a report that is too early may be refused for a closed key. Neither could have been accepted. |
| Faults while buckets expire (bd823e6) | An addition. The other seeds draw as before. About three runs in four only restart a node now and then. |
| The simulator's excuse for a reused ID (5f0edb6) | Slightly looser. It excuses two accepted reports with one ID, if one was first sent before that ID could be forgotten and the other after. The pair was already excused when the replies came in order. It goes by when a report was sent, and not by when the Helper claimed it. |
| The rotation test expects `task link` to exit 1 (be80fa7) | Yes. With a Helper node really cut off, exactly one check must fail. It does not assert which. |
| Its minimum batch is 100 (85bdbfc) | Yes. Every report must still be accepted, and every total exact. It never tested the minimum. |
| `status` says "cannot reach a majority of control" (dd3041b) | Yes: the same condition, in other words. |
| `large.toml` has 150 nodes a side, not 500 (6491c29) | **No.** The faults and checks are the same, but the size is not. Both of its first runs also had the weak network faults. |

## Choices

- **Bounds, not a search.** Which doubtful reports are in a batch is a subset-sum problem. The count fixes how many, and each
  total must lie between the least and the most that so many add. That left 109 of 5,583 batches without equality.
- **The proxy between the operators ends TLS.** A byte proxy cannot tell a reply from a handshake, nor see a job's bytes.
  Inside a cluster a byte proxy is enough, because a connection opens with its node's number in the clear.
- **Planted reports have their own tasks.** A histogram's measurement has five bits, and would be found in any file. One
  report a bucket also makes each stored sum known, so the search must find it under the right key, or it fails as blind.
- **A wrong guess:** a third or more of the first drills' uploads were refused as late, which looked like batches closing
  early. The fleet's threads each held a stamped batch while they waited, so stamps were 3 s old. They now reserve a place
  first, and the checker gained its test for early closing.

## Finer points, as of format 6

Late reports are checked in the ledgers, but in buckets of a few seconds they never reach the minimum. To check their
totals too, shorten `late_span`, or use an hourly task, as `browsers.toml` does.

While at most one node has a fault and the network has none, a minute without an accepted upload, or without an aggregated
report, breaks P5, as does `patience` if that is shorter. Collecting is demanded only once the faults have ended. A drill
also fails if its own proxies ran out of files or ports, if a network fault that its scenario names touched no call, or if
none of its random ones did. The output also gives each Leader node's first-try acceptance and
latency, over the run and for the 10 seconds after each fault.

### Leaks

About once a second the drill uploads a report of 128 random bits, alone in its bucket, so that the bucket's sum is that
report's share. It searches for those shares, and for keys and tokens, in several encodings, in the nodes' files, logs
and metrics and in the jobs and replies. Then it decrypts the files with each node's storage key, and searches again.

It may find only an operator's own sums, HPKE keys and peer's token, and only under that key. It must find the sums, so
a search that sees nothing cannot pass. Each operator's keys must also fail to open the other's shares. Memory, and
traffic inside a cluster, are not searched.
