# A wrong verify key at other software went on costing reports (partly open)

**Found by** a model tester, on release 0.6.0.

**How it showed.** A Helper with a mistyped verify key dropped the valid test of the year 2000 unverified, so the task was
confirmed. It then rejected a few acknowledged reports each second, until `task pause`.

**Cause.** Junk gets the same verdict, and must not stop a task. So [the trial](../other/unseen-difference-rejects-all.md) kept
sending reports in search of a valid one.

**Fix.** Once eight reports have been rejected and none has counted, each turn first sends a valid report that the Leader has
made, of the oldest date that the Helper verifies. While that is rejected, nothing else is sent. No upload can cause such a
rejection.

A sound Helper counts the report, which is why this was once turned down. Now control records it before it is sent, with
minus the Helper's share of it. For a batch that holds it, the Leader adds it to the count and checksum that it asks for, and
adds that offset to its own share. The Helper's check of the checksum guards the result: if it finds a mismatch, the Leader
asks the other way.

**What was turned down.** A budget for the trial would let junk hide valid reports for good. Giving up the test's bucket
would let junk spoil every wide batch over it.

**Cost.** It needs format 7, and one more read of control for each batch with other software. After early junk, the Helper's
count for one bucket is one above the Leader's. If `recover` makes control forget the report, a batch over that bucket is
withheld. The reports before the first such test are still lost.

**Test.** `wrong-verify-key-keeps-costing`, `own-report-leaves-totals-exact`, and
`an_offset_cancels_a_report_that_only_the_helper_has_counted` for every type. The simulator demands that the Helper counts at
most one such report for a task.

**Later.** A first job could still lose 100 reports. A task now risks only one turn of eight in each lane before the test
(`--one-job`), which splits a healthy task's first job. Testing before any report was built too, and lost none. It was taken
out: every healthy Helper that drops old reports would then count a report of the Leader's, and each such task's wide batches
would depend on control's record of it. It also changed what over 40 of the simulator's tests see.

## Keeping the rejected jobs

The wrong guess was that a rejection must be recorded because it is final. It is final only while the Helper remembers it, and one way to mend
a verify key is to delete the task and add it again. So the test now comes between the first rejection and its record. If the
Leader's own report is rejected too, the job stays open, exactly as if its reply had been lost. It is sent again, with the same bytes, once a
test passes. Nothing can count twice, since the Helper had counted none of it. The Leader's key is unchanged, so it shows no second
verifier share. A healthy task sends what it did before.

| A wrong key, 90 reports | Rejected |
|---|---|
| Before (`--costs-none`) | 11 |
| Now, while the key is wrong | 0 |
| Now, once the task is set up anew (simulator, both drafts) | 0, and all 90 count |

**Cost.** One junk report that comes first now brings on the test, where it took eight.

**What remains, and why.** A Helper that changes the key in place and keeps its verdicts repeats them, for up to eight reports in each lane
(`a_wrong_verify_key_costs_no_report_if_the_helper_keeps_its_verdicts`). Only a test before any report would save those, and no test is free:

| Option | Verdict |
|---|---|
| A report that a right key rejects and a wrong one accepts | There is none. Under a wrong key the Helper checks its share at a point that the Leader cannot know, so it rejects everything. Only an acceptance shows the key, and an accepted report counts. |
| A valid report that is rejected after it has been verified, as a replay or in a collected batch | A new task has neither a counted ID nor a collected batch. |
| The Leader's own report first, for every task | As above: it puts a false report into every healthy task, to spare a dozen for a Helper that could instead set its task up anew. |
| The same reports under new IDs | Each share is encrypted for its ID. |
