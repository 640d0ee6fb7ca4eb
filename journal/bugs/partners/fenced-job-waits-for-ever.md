# A fenced job waited for ever

**Found by** a model tester, on release 0.8.0. The mirror image was found by reading.

**How it showed.** A proxy hid that a DAP-09 Helper was splitsum, and refused a job. The Leader put up a fence, whose reply was lost as the proxy was mended. The job
then got 409 for good, its batch was withheld, and `task settle` changed nothing.

**Cause.** At a splitsum Helper a 409 leads to an inquiry, and no longer to the fence. Its answer, that another request has the ID, was proof only for selected batches.
In the mirror image a splitsum Helper has cancelled a job, and is then hidden. No proof can be had there, but the operator's word was not heeded for a 409 either.

**Fix.** The Leader asks the Helper about the fence too, which it can make again from the stored job. If that has the ID, the job is as good as cancelled. That works with a
Helper of 0.8.0. A new one also frees the IDs that an earlier send had claimed, which would otherwise be rejected as replays. At other software, a job with a 409 now
raises an alarm that names `task settle`, and that makes it anew.

**Why nothing counts twice.** The first entry under an ID decides, so the job can never count, and the fence has no report. Only claims that this very request owns are freed.
The first idea took any other request for proof. That one may be a damaged copy of the job, which has counted, and the sums would then differ. Such a job still waits.

**Tests.** `a_job_that_is_stuck_behind_its_fence_counts_once_the_helper_proves_to_be_splitsum`, `a_job_that_was_cancelled_before_the_helper_was_hidden_can_be_settled` and
`a_job_stays_as_it_is_if_another_request_than_its_fence_has_counted_under_its_id`.
