# A spell of 429s cost an outbox its queue (partly open)

**Found by** a model tester, before 0.7.0.

**How it showed.** A proxy shed uploads with 429 and passed probes. 300 values were dated, their bucket was collected during the
pause, and the next flush deleted them all.

**Cause.** Any reply fixed a report's date, though by the manual a 429 has had no effect.

**Fix.** A date is taken back if each try found no connection or got a 429. The ID stays.

**What remains.** A 503 proves nothing, so a proxy that sheds with that still costs a flush's first round.

**Test.** `tests/cases/packages/rate-limit-costs-an-outbox-its-queue`.

**Replaced after 0.7.0,** since [a 429 proves nothing either](bug-delivered-429-counts-twice.md). One value goes first, and only it is at stake.

**Later.** If the 429s begin in mid-flush, a whole request is at stake: one run lost 53 of 300 values. `--all` and `burst-limit-costs-an-outbox-its-queue` are expected to fail.
