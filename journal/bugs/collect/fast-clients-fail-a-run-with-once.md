# `collect --all --once` still exits with 1 for a healthy `batch_size` task if some clients' clocks are fast

Found by a model tester, before 0.7.0. Its report:

**Kind:** broken promise, mild. 93f010ec is incomplete; no regression (0.6.0 fails too). The README has dropped the known issue.
**Promise:** FL9: `--once` leaves a short last batch.
**How it showed:** one report every 2 s, dated three minutes ahead (five are allowed), in buckets of a minute. The run waits out `--timeout`, says "reports are still being verified", and exits with 1.
**Cause:** the Leader holds such reports until they are due. next_batch.rs:65 waits 2 s for all pending reports, those too, so it never says `Short`. `dated` could end at the present bucket.
By reading, hourly buckets meet this only in an hour's last five minutes.
**Ruled out:** `--control` (right clocks) exits with 0.

**Fix.** The hold leaves out buckets that have not begun.

**Test.** `tests/cases/collect/fast-clients-fail-a-run-with-once`.
