# One empty share cost a Janus Leader's whole job

Found by a model tester, with Janus 0.7.135 as the Leader.

**How it showed.** Among 300 valid reports, a client uploaded one whose Helper ciphertext had an empty `payload`. Janus put
it in a job of 100, the Helper refused the job with `invalidMessage`, and Janus abandoned it. The total was 201.

**Cause.** The drafts forbid an empty `enc` or `payload`, and the job's decoder enforced that. But these bytes are the
client's, and Janus passes them on unread.

**Fix.** A job's decoder checks only the framing of a report's share. An empty field fails decryption, which rejects that
report alone. The public share, the extensions, the time and the key's ID were already judged for each report. Uploads and
aggregate shares are decoded as strictly as before. With Janus the total is now 300, and one report is rejected.

**Cost.** None.

**Test.** `an_empty_or_odd_field_costs_only_its_own_report`.

## A huge report

**How it showed.** Janus also takes a payload of 17 MiB. Its job was then over the Helper's 16 MiB, got 413 and was abandoned, and
the total was again 201. Janus 0.7.135's source agrees: `handle_upload_generic` stores the Helper's ciphertext unread, and only a
5xx or a 429 is retried. Three hundred reports with 64 KiB each would have done the same.

**Fix.** A higher limit would only move the fault. Once a job has passed 16 MiB, the Helper trims it as it arrives
(`dap/src/trim.rs`). It empties each of a client's fields that is longer than a valid report's, and that report's payload with it,
so the report is certain to be rejected. The job is named by the SHA-256 of all its bytes. A shorter job is never trimmed, so its
name is what 0.4.0 gives it.

**Two more limits** would have kept the fault. A connection gave up any body at 32 MiB, and now counts only what it throws away. And
a body had 30 s, after which Janus does not retry the 408. A job now has 30 s for each 16 MiB.

**Cost.** No more memory. A trimmed report is rejected as undecryptable, whatever else is wrong with it.

**Test.** `a_huge_field_costs_only_its_own_report` and
`many_long_fields_cost_only_their_own_reports_and_the_job_is_named_by_all_its_bytes` in the simulator, and
`a_huge_report_costs_the_rest_of_its_job_nothing` and the case `huge-job-arrives-slowly` on a real Helper. This fix was not run against Janus itself.

## A job in very many buckets

Found by reading. With very long vectors, clients' times could spread a job over more buckets than one entry has room for sums: 192
or so, for 10,000 counters. That also got 413. The Helper now decides such a job in parts, each as a job of its own whose name follows
from the whole and from its place. Rejecting the reports of the excess buckets would have lost valid ones.
`a_job_whose_sums_would_not_fit_one_entry_counts_whole_and_once` replaces the test that demanded the 413.

## What no Helper can mend

A Helper must read a whole job to answer it. Janus gives each request 30 s by default, so a job that it cannot send in that time is
abandoned in the end. So is one that a proxy refuses. Limit the size of uploads in front of Janus.
