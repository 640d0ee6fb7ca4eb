# `recover` under load withheld every open hour

Found by a model tester, on release 0.6.0.

**How it showed.** Two machines were lost under load. After `recover` on the third, up to 24 hours gave `batchMismatch`,
since a tenth of the reports were late.

**Cause.** A job reached the other operator once a majority had it. The standby was up to 5 s behind in a lane, and half
a second in a shard.

**Fix.** The reply to an entry that lets a job out waits until every voter that keeps up has stored it. Those entries
create or resend a job, commit its verdicts, or give it its batch. The survivor thus has each job that the partner may
have counted, and sends or answers it again. That also works with other software, and needs no format. No finished
report is left to spare the standby, so thin entries are no longer made. Those of 0.6.0 are still read and passed on.

**What was turned down, or remains.** Deleting only the thin standby would have left half a second. Taking jobs back
would need every job's sums kept, which are shares, and a partner that is splitsum. It was not built. So a survivor that
was down, or over a second behind, still costs the buckets of the jobs that it lacks.

**Cost.** The gain of [the thin standby](../../decisions/thin-standby.md): by its figures, 3.3 KB a report between nodes where it was
2.2. A job waits for the slowest voter, and for one second when a voter stops answering.

**Test.** `tests/cases/recovery/recover-under-load-withholds-hours`, and
`a_standby_that_alone_survives_has_every_entry_that_was_shared_outside`.
