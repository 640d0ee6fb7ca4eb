# A proxy's refusal split a job that the Helper had counted

**Found by** model testers, working on jobs and on the design.

**How it showed.** A proxy passed a job on and then answered 400 or 413, once. The Leader halved the job, the Helper
called the halves replays, and the batch was withheld for good. A 400 that lasted a minute after a lost reply did the
same. A size limit that fell after a lost reply left the job to an operator, whose `task split` could lose the batch.

**Cause.** The Leader took a 4xx as proof that the Helper had not acted.

**Fix.** A splitsum Helper now answers a small inquiry, with a MAC in its body: it gives the job's verdicts, or records
that it never will count the job (`vouching.rs`, `helper/gate.rs`). A job is changed only after that record. Control
remembers that a Helper can do this, and only `task link` makes it forget. With any other Helper a refusal must be
repeated, and last half a minute unless a test job confirms it, or three minutes if a send got no answer.

**What did not work.** Three designs were dropped on paper. The Helper's own job key is a secret-keyed hash, which the
Leader cannot name, and changing it would turn jobs that span an upgrade into replays. One release for a whole cancelled
job would let one ID count under two timestamps. And verdicts cannot be given before the job has released its too-early
reports, which is why the gate has a fourth word.

**Cost.** Each job costs the Helper three more records in its ID index, and one more round of claims before it verifies.
Both operators hash each request with SHA-256. A report that is refused alone is rejected after half a minute, not at
once. With another Helper, a proxy that lies for longer than those waits still costs the batch.

**Test.** `a_job_that_the_helper_has_counted_counts_whole_though_every_reply_is_a_refusal`,
`a_few_refusals_split_no_job_that_a_foreign_helper_has_counted`,
`a_limit_that_falls_after_a_send_got_no_answer_needs_no_operator`, in `crates/lab/tests/sim/foreign_helper/proxies.rs`.

**A hole in the first fix.** A model tester had a refused request reach the Helper a second after the inquiry. "Not
seen" had taken the send out of doubt, so a size limit or a plain `task split` halved the counted job. With a Helper
that vouches, a send that has left now stays in doubt, and such a job needs `--accept-risk` to be split by hand.
`a_refused_job_that_arrives_after_the_inquiry_is_not_split` pins it.

**A second hole.** The same tester lost the one inquiry that shows that a Helper vouches, and nothing asked again. Now every
refusal leads to an inquiry, and a receipt leads to a new test. `a_lost_inquiry_does_not_leave_a_task_without_vouching` pins it.

**A third hole.** A proxy that stripped `Content-Digest` and damaged a request had the Helper count a job that the Leader never
made. For a Helper that vouches, the digest is now also a parameter of `Content-Type`, which a proxy must pass on, and an
inquiry ends with its own digest. After a 415 the parameter is left out, so that a proxy that compares media types exactly
stops nothing. A query string is as easily stripped as a header, a trailer would make jobs malformed by DAP, and a Helper that
demanded the header would refuse other Leaders. `a_request_that_is_damaged_and_stripped_of_its_digest_costs_no_report` and
`a_proxy_that_takes_only_daps_very_media_types_stops_no_job` pin it.

**A fourth hole,** found by reading and reproduced in the simulator. The Helper forgot a gate with its job's IDs, and the Leader
then fell back on the rules for other software. So after eight days a refusal split a counted job, and a damaged reply without
a receipt was believed. Now a gate's first word lasts until the job's buckets expire, so a job that never arrived can still be
cancelled, and one that did arrive waits. Its next send stores the other words again, which lead an inquiry to the verdicts. If
no send can get through by then, the path must be mended. Having every old job wait did not work: three of 800 seeds hung on a
job that the path always refuses. Keeping all three words would more than double what a Helper stores for each job.
`no_reply_changes_a_counted_job_though_its_ids_have_expired` pins it.

**Other software, under DAP-09.** This file used to say that DAP gives no way to ask them. But that draft's Leader names each job, and Janus
answers a second body for a name with 409. So before it changes a job, the Leader sends one junk report under its ID
(`aggregation/fence.rs`). A 409 shows that the job has arrived, and it then waits for the proxy to be mended. Otherwise the job can never count.
An attempt that stops between the fence and the split leaves a job that gets 409 for good, so its reports then go into a new one. With a real Janus
behind a proxy that passed jobs on and refused them for 70 s, the batch used to be withheld, and is now exact. Each split costs a request, and a rejected report in the Helper's ledger.
`a_lasting_refusal_splits_no_job_that_a_helper_with_unique_job_ids_has_counted` pins it.

**What remains, and why.**

- The fence was tried at 0.4.0 too, and failed in one seed of 1,000. That release claims report IDs before it takes a job's ID, so a slow fence overtook
  the next send, whose reports were then replays. It cannot be made to free them. Upgrading that Helper is the fix.
- Under DAP-18 a job is named by its body, so there is no name to take. Sending a part of it shows a replay, but only by counting that part if
  there is none. A proxy that also calls the fence invalid looks like a Helper that refuses every junk report, so it is believed too.
- Waiting for the operator in place of the half minute is no fix. Such a Helper may refuse a whole job for one report, which anybody can upload.
  Each would stop its batch until an operator split the job down to it, with no more evidence than the Leader has.
- The same holds for a reply that stays wrong for three minutes, since one [crafted report](../batches/crafted-report-costs-a-bucket.md) gives just that.
- A damaged request is a sound job to a Helper that checks no digest.

`a_lasting_refusal_splits_no_job_that_a_foreign_helper_has_counted` is expected to fail.
