# After `recover`, other software refused a job for good

Found by a model tester, on release 0.6.0.

**How it showed.** A recovered Leader had a job open again, which now named another batch. A DAP-09 Helper answered 409,
and the job kept its places until it expired.

**Cause.** The job's fence got 409 too, which the policy took for an outage.

**Fix.** If the cluster has ever gone back in time, and a selected job and its fence both get 409 while a test job
passes, the reports go into a new job. The Helper rejects those that have counted as replays.

**Cost.** After a recovery, a proxy that passes a job on and then answers 409 to it and its fence, but not to test jobs,
could have one batch withheld.

**Test.** `tests/cases/recover-stalls-a-sized-task`, and
`a_job_whose_id_has_another_body_is_remade_only_after_a_recovery_and_if_a_test_passes`.

**Still open.** In one run of CI, 460 reports stayed pending and no batch filled, though the Helper had answered no 409. The cause is not known, and the case is marked as one that may fail.
