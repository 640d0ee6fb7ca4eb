# Open: old recover lets a 409 spoil a batch

Found by a model tester, who tried to break a fix. Its report:

Kind: loss. New in cd902d42. Found by break-sized on splitsum-repl (945f62a2).

Promise: JB3 (a job changes only on proof that it can never count), FM1, B1.

Seen: DAP-09, `batch_size`, a Helper of other software (the cases' stand-in). The Leader had a lossless `recover` before the task's first

report. An hour later a proxy answers 409 once to a job that the Helper has counted. The Leader remakes the job and rejects its valid

reports. The batch is `batchMismatch`, and `collect --next` stays on it.

Cause: `may_have_changed` (crates/aggregator/src/leader/aggregation/delivery.rs:161) is `has_gone_back`, which is true for ever after any

recovery or restore, also for jobs made long after it. delivery/policy.rs:346 then remakes the job without proof. The exhaustive model

never tries this: `all_facts` fixes `may_have_changed: false` (delivery/model.rs:160).

A fix to try: only for jobs whose reports were stored before the recovery.

**Fix.** None has been tried yet.

**Test.** `tests/cases/old-recover-lets-a-409-spoil-a-batch`, expected to fail.
