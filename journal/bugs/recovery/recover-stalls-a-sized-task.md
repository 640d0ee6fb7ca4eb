# After `recover`, other software refused a job for good

Found by a model tester, on release 0.6.0.

**How it showed.** A recovered Leader had a job open again, which now named another batch. A DAP-09 Helper answered 409,
and the job kept its places until it expired.

**Cause.** The job's fence got 409 too, which the policy took for an outage.

**Fix.** If the cluster has ever gone back in time, and a selected job and its fence both get 409 while a test job
passes, the reports go into a new job. The Helper rejects those that have counted as replays.

**Cost.** After a recovery, a proxy that passes a job on and then answers 409 to it and its fence, but not to test jobs,
could have one batch withheld.

**Test.** `tests/cases/recovery/recover-stalls-a-sized-task`, and
`a_job_whose_id_has_another_body_is_remade_only_after_a_recovery_and_if_a_test_passes`.

**The case's own fault.** It later failed in CI with 460 reports pending and no 409, and then in three runs of three. Load was
blamed, wrongly. It skipped the five minutes after a recovery by stepping the wall clock, and
[another fix](../clocks/step-forward-expires-a-filling-batch.md) had made batch numbers doubt such a step for ten. With `--real-time` the
same build passed. The case now skips the time on every clock, and demands the same.

The rule has since been [narrowed](old-recover-lets-a-409-spoil-a-batch.md).
