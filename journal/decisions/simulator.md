# The simulator

## The problem
The promises rest on the order of entries in several groups at two operators. The orders that matter are rare on real
machines (a proposal that commits after its sender gave up, a former leader's outcome), and some take days (an ID is
forgotten after eight). A failure that cannot be repeated is hard to fix.

## What runs
`crates/lab/tests/sim` starts the production `Node` of every member of both operators, and the production `Control`,
`Lane` and `Shard`, on one thread with Tokio's clock paused. The node's three seams (`Groups`, `Peer`, `Platform`) are
simulated. A seed draws the clusters, tasks, traffic and faults. Named scenarios use the same harness and checks, and
can hold chosen messages to force an order.

| Command | Runs |
|---|---|
| `cargo test -p splitsum-lab --test sim` | the scenarios and 200 seeds |
| `SPLITSUM_SEEDS=0..10000 cargo test -p splitsum-lab --test sim -- --ignored --nocapture` | a range, and demands every coverage mark |
| the same with `SPLITSUM_SEEDS=17..18 RUST_LOG=sim=trace,splitsum=debug` | one seed, with each entry, answer and fault |
| `cargo test -p splitsum-state --test machines` | the model of jobs racing a collection (3,616 states, six flaws that it must catch) |

At commit 3cc7b36, seeds 0 to 9,999 pass in 141 s on eight threads of a shared, overloaded machine, in the test profile.
All 34 coverage marks are reached. The rarest are a batch that has expired at the Helper alone (168 seeds), a log entry
that a replica lacks (230), an expired batch (503) and a claim that is too old (510). The plain run took 16 s on two of
that machine's cores.

## Choices
**Raft is not simulated.** A group is a committed log, a tail that an election cuts at random, and replicas that lag,
purge as much as they may and restart from checkpoints. That is all that a driver may assume. `openraft` and the
recovery rules have their own tests and model. The price: if `multiraft` breaks that contract, the simulator cannot tell.

**It lives under `tests/`.** Paused time is Tokio's `test-util` feature. As a dependency of the `lab` library it would
be compiled into the `splitsum` binary.

**The judge listens at the seams.** The Helper's replies say which reports were accepted. A result must equal their sum
exactly, counter by counter; every verdict and every refusal needs a cause in the history; and an acknowledged report
without a verdict is lost. Asking for a cause is what caught the first two bugs
below, where nothing was miscounted and sound reports were turned away.

**Days pass in jumps.** Idle nodes wake several times a second, so eight days cannot be run through. `skip` moves the
clock by one step of the watermark, runs 150 ms, and repeats. To the nodes this is a series of pauses.

**Reports come from the real `Sharder`, whose randomness no seed fixes.** Only one decision depends on those bytes: the
home shard of a DAP-18 job. So random runs with a DAP-18 task give the Helper one shard, and the others give it three.
The alternative was a second, seeded client in the tests, or a way to seed the production one. One scenario runs DAP-18
over four shards. One seed in twenty is run twice and must give the same trace digest; the drivers needed no change for that.

## What it found
The first fault-free run passed, and no run of the unaltered code has miscounted a report.

| Bug | Found by | Fix |
|---|---|---|
| A node that started with one of control's voters down and another's clock behind took that time, and refused or rejected sound reports as too early. | 25 of the first 400 seeds, with the next | Two clocks must agree within 30 s to set a node's first time. Until then it answers 503. |
| A node that was paused while it read the clocks fell behind by the pause, with the same effect. | the same | A round that took over 2 s is dropped. |
| A report that a foreign Helper calls invalid on its own waited for another accepted job *in its lane*. If that lane got no more uploads, its batch never finished. | seed 2951 of 3,000 | Accepted jobs are counted over all lanes. |
| One lane cleared the alarm of another lane on its node, and a node that lost a lead kept that group's alarms. | that seed's log, and reading | A driver clears only its own alarms, and does so when it ends. |
| A stuck task could pass its three quarters of the job memory by one job, and hold up another task until a timeout. | a scenario | The window counts the job that is about to start. |

The simulator was wrong too. Its first `skip` left faults running, so the watermark fell behind and nothing ever
expired: 3,000 seeds passed, and only three unreached coverage marks showed it. It also took a closed key as a cause for
refusal only for old reports, until seeds 7947 and 8337 resent one with a wild timestamp; it now asks whether the key is closed.

## Limits
- Disks are `replay::Memory` and a vector. Torn writes, damage and encryption at rest are tested elsewhere, as is P4.
- Runs are small: up to nine nodes a side, and on the order of a hundred reports. Overload is not simulated.
- Random runs start no fault while days pass. Twenty further runs do: mostly restarts, since the usual faults hold the
  watermark back.
- A cut link is cut both ways. One-way faults appear only as lost requests or replies.
- A report that is refused alone still waits if the task never has another job, as R5 says. The end of a run uploads a
  few reports in that case.

## A second 10,000 seeds

Seeds 10,000 to 20,000 had two failures, both in runs that skip a day or two.

- **12181 was the Helper's fault.** A job's record expired with the latest bucket that was then admissible. A report that was
  too early lies in a later one, so for a few minutes a resent job got "dropped" where it had got "too early". The record now
  outlives every bucket in the job. A job with a wild timestamp therefore keeps its record, about 70 bytes, for good.
- **12177 was the checker's.** The Helper accepted a report, and no reply got out. Two days later its ID was rightly forgotten,
  and a new report with that ID was accepted. Only then was the first verdict heard, and the checker took it for a second
  acceptance. It already allowed this pair when the replies came in order. It now also allows it when the first report was
  sent before its ID was forgotten, and the second after.

## A mark that the seeds reached only by luck

After the window of bytes and other changes had shifted the draws, none of 800 seeds reached `HelperSaidTooEarly`. The Leader tests
a date before it sends it, and the usual story has no fault that defeats that test. A second story now begins with reports that the
Helper has called too early, and 80 of its 80 seeds reach the mark. The usual story must still reach every other mark.

Two other stories failed. With the Helper's clocks falling back in mid-run, the checker accused the Helper of taking reports that had
been timely before the fall, so no seed covers such a fall. Hiding the clock before the task was confirmed only deferred the uploads.
