# The mark, wrong clocks and forgotten releases

A model tester set out to break [the mark on incomplete results](incomplete-results.md). Each fault here has its script in `tests/cases`.

## A rollback on a clock that is behind

A survivor's clock had stood still for three hours. Its recovery was dated by that clock, and an hour gave 100 of 250 reports with no mark
(`recover-on-a-slow-clock-leaves-no-mark`). A Helper in that state ignored its Leader's list of later releases
(`helper-recovered-on-a-slow-clock-forgets-a-release`).

| Option | Verdict |
|---|---|
| Move the date when the clocks step forward | A clock that is never corrected makes no step, and a step a year later is no news of the rollback. |
| Wait for three voters | All of an operator's machines may have been suspended together. |
| Ask the partner when the result is made | The first result may come days later, and all those days would be marked. |
| **Keep the earliest time that each partner has given since** | Chosen. It is after the rollback if that partner's clock is right. |

Keeping the earliest, and not the first, lets a partner whose clock was ahead undo that. A partner can mark only its own tasks. Until a
splitsum partner has been heard, all its results are marked. A lane's or a shard's recovery awaits nobody, since control's majority dates it.

The partner's time closes no bucket: `--drop-reports` still goes by the cluster's own date, since a partner that is a year ahead would
otherwise close a year for good. If both operators' clocks are behind, nothing knows the time, and the mark can still be missed.

**A Helper of other software** was not awaited at first, since it may never send a `Date`. By reading, a Leader that was recovered on a slow clock
could then give a short result with no mark. It now awaits every Helper. One that sends no `Date`, though HTTP demands
it of a server with a clock, has all later results marked until it does.

**Why the other misses stay.** In each row, the cluster sees the same in both columns.

| What it would have to do | In one history | In the other |
|---|---|---|
| Mark three more hours | Both operators' clocks are three hours behind at the `recover`, and the lost nodes had taken reports of those hours. | All clocks are right, and the `recover` is three hours earlier. A later step forward looks like a suspension of the machines, which loses nothing. |
| Mark a bucket that is hours ahead | The lost nodes' clocks were that far ahead, and they took its reports after the survivor's last entry. | Their clocks were right. The survivor has the same disk. |
| Have `--drop-reports` close three more hours | The survivor's clock is three hours behind at the `recover`, and is corrected before the partner is heard. Those hours may lack reports. | Its clock is right, and the partner is out of reach for three hours. Those hours hold sound reports that came afterwards. |

The first two would need a mark on every result for good, since nothing bounds the error. In the third, control has the same two dates either way,
and marks those hours. Closing them would destroy sound reports in the likelier history, to replace a marked total by none in the other. Nor
would it stop a second release to a Leader that lies, since that Leader would give the slow time.

## A report that is dated ahead

While two clocks disagreed without a third, the later one admitted reports up to a day ahead. If `recover` then lost one, its bucket lay
beyond the mark (`report-dated-ahead-is-lost-unmarked`). No record of such a report can outlive the nodes that took it. Marking a day of results
after each recovery would teach users to ignore the mark. So such an upload now gets 503 until a Helper bears out the later clock, as one that
was over a day ahead already did. The cost falls on a Leader with one voter down, one clock over five minutes behind, and no Helper's word:
current uploads then wait.

## A Leader below format 8

It stored its Helper's mark, and 0.7.0 could not read that result after the way back (`marked-result-breaks-a-held-leader`). Leaving the mark
out would have given a short total that was known to need one. So the batch waits for format 8, with an alarm that says so.

## Batches that were never called lost

- A recovered Leader had forgotten a release, and the Helper refused to compare it (`recovered-leader-forgets-a-release`). It now compares
  with the count and checksum of the release, and names that batch if it has other edges.
- A recovered Helper had forgotten a selected batch's ID (`forgotten-sized-batch-is-never-lost`). It now compares that as an empty batch.
- A follower waited at an empty bucket before a lost one, until the bucket was too old for uploads (`empty-bucket-before-a-lost-one`). Letting it
  skip by itself would have been a guess that no late report comes. But the joined request had sealed that bucket already. So the Leader now calls
  a sealed interval short for good, and a verdict of lost seals the buckets that were asked for before it.
- A follower found a lost bucket by shrinking its request one bucket at a time, about 2 s each. The obstacle now names the bucket.

**Still open.** If the forgotten batch has several buckets and its sums match, a request with other edges is refused without those edges
(`forgotten-release-hides-its-edges`). The obstacle `collected` promises a result that the Leader does not yet have, so the Leader would have to
make that batch unasked. That was not built. Asking with the batch's own edges ends the wait.

## A second model tester's finds

- Control keeps the earliest time that a partner has given, so a Helper whose clocks were a day behind for 15 s erased the mark: 100 of 250
  reports, and `"incomplete": false`. A node now passes on the later of the partner's time and its own. (`partners-slow-clock-erases-the-mark`)
  By reading, a node that had no time of its own yet still passed the partner's on. It now passes on none.
- A survivor that first started a year ahead dated its rollback so, and every later result was marked (`recover-on-a-fast-clock-marks-for-a-year`).
  The earliest time could have replaced that date, but then a few seconds in which both operators' clocks are behind would erase a right one
  for good. So the date is lowered only to a time that the cluster has kept for ten minutes, that the partner's clocks show within a minute, and that
  is not before the watermark. A right date is soon behind the watermark, and then safe. A later rollback cancels the agreement.
- The same date skips a `batch_size` task's numbers, so no batch would have begun for that year. Numbers cannot be given back, since collectors have
  been told of the gap. So the date of any group's recovery now waits as a restore's does, for up to ten minutes, if the clocks are over two days beyond what has surely passed.
  **Open:** a smaller error still delays batches by as much. Waiting after every outage would hold all results for ten minutes after nearly every `recover`.

## Partners that could not tell

One partner exposed old copies, and only its tasks stopped. The others' results stayed unmarked until `task recover`: 4 of 6 reports in the simulator.
Stopping them too would let one partner that lies stop everybody. A mark stops nothing, and the operator's only way on already marks every task.
So while any partner's word stands, all new results are marked.
