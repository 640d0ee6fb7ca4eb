# Open: deferring helper forgets the old test

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Helper of other software defers every job, and keeps nothing whose reports are over 100 days old.
That is Janus 0.9 in its asynchronous mode, with the `report_expiry_age` that docs/guides/janus.md asks for. It takes a
job of older reports, never runs it, and answers its polls with `unrecognizedAggregationJob`. It is played by a front
for a real Helper. The Leader's valid test report is dated 2000, so it meets that fate. The task must still be
confirmed, and 200 reports must be collected.

**Cause.** `peer/prober.rs:90`, `peer/client.rs:542`

**Fix.** None has been tried yet.

**Test.** `tests/cases/deferring-helper-forgets-the-old-test`, expected to fail.
