# A result that stalled late hung `collect`

Found by a model tester, who tried to break a fix. Its report:

Kind: hang. A regression from b57a5800.

Promise: `collect` retries through transient failures within its --timeout.

Seen: one connection goes silent after 3 MB of a 3.2 MB result. `collect --timeout 90s` hangs for 197 s, never retries, and fails with "no response within 15s". 0.6.0 gives the total after 15 s.

Cause: transport/src/http/pool.rs:134 lets a fast start save up time without limit: 64 s for each MiB, so by reading up to 68 minutes. Cap the deadline at now + timeout, as the server's min_rate.rs does ("time cannot be saved up").

Repeated: 2 of 2. The control passes, and so does 0.6.0.

**Fix.** The deadline is never more than one timeout away.

**Test.** `tests/cases/collect/result-that-stalls-late-hangs-collect`.
