# A node that had just started took a report that was too old

**Found by** a model tester, in a recorded run before 0.7.0. A node that had started 11 s before, on an old disk and with the Helper
down, accepted a replay 11 s past `max_report_age`. No double count followed.

**A wrong guess.** The old disk was suspected of giving the node an old watermark. But a node takes its first metadata from a fresh
read of control.

**Cause.** A node judged its first reading of the clocks by the watermark alone, and the watermark can be far behind what the running
nodes know. The simulator shows two ways. The recorded run was not repeated, so it is not known which it met.

- Control has had no majority for minutes, so the watermark has stood still. To the node that returns, the clocks seem to have stepped.
  It gives reports the benefit of that doubt for ten minutes, and for as long as the Helper is down.
- One voter is silent, and the other two clocks disagree. The watermark then stands in for the silent one, and is up to a minute old.

Voters already told a new node what they had proven. But it asked only after its first reading, and used the answer only for the
watermark's next step.

| Option | Verdict |
|---|---|
| Answer 503 to a report that is too old by the clocks alone | While the clocks are a year ahead, that is every honest report, and browsers never retry. |
| Ask the voters in the background | The node would still take such reports in its first seconds. |
| Ask them before the first reading, and again for as long as the start is doubted | Chosen. A proof counts for no more than the clocks show. |

**Cost.** A node's first reading takes one more round trip, or a second more if a voter is silent. Nodes of 0.7.0 answer the same call.

**What is meant to stay.** After a stop of the whole cluster nobody has a proof, and a report is refused only if it is too old by every
time that may be right. Its ID is still remembered then, since IDs go by the watermark.

**Test.** In the simulator, `a_node_that_starts_while_the_watermark_is_old_takes_no_report_that_the_others_know_to_be_too_old` and
`nor_does_one_that_starts_between_a_silent_voter_and_a_slow_clock`. Both stored the report before.
