# One term, one history

**The problem.** The [halt for two histories](never-cut-off-a-commit.md) compares entries by term and index. If the restored machine led
the same term in both histories, its new entries got the names of the lost ones, and the replicas differed with no alarm. A hosts test
showed it: one replica held "shared lost more" and the others "shared since more". There are two ways to get there. The machine wins the
same term twice, with a different voter each time. Or it is resumed from memory, and just goes on leading.

## Weighed, by reasoning

| Design | Why not |
|---|---|
| Compare the entries' bytes | They may be purged, or thin. |
| A running checksum, compared in each append as terms are | The returning follower needs the leader's checksum at its own last index. A busy group has purged that within minutes, and a table of terms is small only because a term is long. Release 0.7.0 would neither store nor pass on a checksum. |
| A random number for each term | A resumed machine has drawn it already. |
| On each new connection, ask enough followers where their logs end, or else give up the term | It needs no clock, but holds an election at each new connection while a voter is down. It still misses a follower that was suspended for the whole time, and keeps its connection. |
| The leader says how much it has ever sent to each follower | It is forgotten at the next election, and calls on dead connections inflate it. |
| A random step between terms | This was the plan. But a term also counts how often a group was forced, in steps of 2^20. A step wide enough to make a collision rare would use that up in a few thousand elections. |
| A new term before a voter that was silent takes part again | This was the plan too. It needs a record for each connection, and an idle one that is closed would cause an election. |
| The resumed leader cuts off what it has appended since | Not needed, as the next section shows. |

## What was built

**Each term names two voters,** neighbours in a ring, and nobody wins it without both. One of them is not the restored machine, so two
majorities that share only that machine never win the same term. Every majority has such a pair, so a candidate skips at most a few terms.
The rule works on the candidate's side, which tells Raft that a voter has refused, and has voted for nobody. No message or file changes, and voters of release 0.7.0 need know nothing.

**A leader that has stood still for 2 s gives up its term.** A resumed machine has its uptime put back, or it has not. In the first case
[the returning node notices](../bugs/recovery/machine-snapshot-undoes-commits.md), and nothing is lost. In the second, its own clock shows the gap.
Raft's lease has then run out, so it appends nothing until a quorum answers, and no append of that term is sent any more. This rule alone
would not do: taking a snapshot pauses the machine too, so both histories would begin with the same new term.

Together they assume that 3 s pass between a snapshot and its restore: 1 s for the partner's tolerance, and 2 s for the pause.

## Taken out, and put back

The first version was reverted. The five cases that skip a day in steps of 61 s all failed with it: each step was a pause to every leader, and one
node logged 1,715 wins. The rule had read the ordinary monotonic clock, which those cases move. But the argument above is about the machine's raw
uptime, the clock that partners compare: either that is put back, or it shows the gap. The rule now reads that clock. The cases leave it alone, as
their nodes do not stand still, and they are unchanged. So they do not test a machine that really pauses a thousand times.

The limit is also 2 s with a short tick, where it had been 20 ticks.

## What it costs

A candidate stores the term that it skips over, which is one more write for two elections in three. Release 0.8.0 left that out, since a vote for
nobody promises nothing, and so [lost acknowledged entries](../bugs/replication/skipped-term-acknowledges-unsynced-entries.md). Terms rise about twice as fast, and no longer count elections. So `elections-on-slow-disks` counts the terms
in which some node asked for a vote, with the same limit of four.

Time until the next commit, in ms, as the median and range of five. Both builds ran at once on a machine with five times more work than cores,
and the new one had the extra write.

| The leader is | Before | After |
|---|---|---|
| killed | 624 (581 to 687) | 594 (575 to 631) |
| paused | 586 (577 to 599) | 587 (571 to 625) |
| cut off | 623 (573 to 667) | 646 (599 to 680) |
| shut down | 60 (43 to 138) | 87 (67 to 109) |

A handover has no pre-vote. So while a voter is down, the new leader may wait 200 ms for its vote before it skips. That was not timed.

## Tests

The recovery model finds a term that is led twice after a snapshot, and none with the pairs, for each machine and voter of three. A unit test
checks every two majorities of up to seven voters. The model has no clocks, so the pause is tested on hosts alone. No test resumes a real machine
from memory: one pauses the leader, which looks the same to it.
