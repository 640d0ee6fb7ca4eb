# An outbox deleted its queue at a restored Leader

**Found by** a model tester, on 0.6.0. The present bucket was closed, or the task was not yet applied again, and every value was
refused for good.

**Cause.** Values were dated into a closed bucket, and `unrecognizedTask` was final.

**Fix.** The probe holds undated values. `unrecognizedTask` and a proxy's 413 only pause the flush.

**Cost.** The queue of a deleted task stays on the device, and is tried about once an hour.

**Test.** `tests/cases/packages/outbox-after-a-restore`. Also `a_dated_value_outlasts_a_leader_that_has_forgotten_its_task`.
