# A wrong verify key at other software went on costing reports (partly open)

**Found by** a model tester, on release 0.6.0.

**How it showed.** A Helper with a mistyped verify key dropped the valid test of the year 2000 unverified, so the task was
confirmed. It then rejected a few acknowledged reports each second, until `task pause`.

**Cause.** Junk gets the same verdict, and must not stop a task. So [the trial](bug-unseen-difference-rejects-all.md) kept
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
would depend on control's record of it. It also changed what over 40 of the simulator's tests see. `--costs-none` is expected
to fail.
