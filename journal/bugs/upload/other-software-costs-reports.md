# Open: other software can cost reports

**Found by** a model, among the limits of release 0.6.0.

**Why it is open.** Each was checked again by reading, and all remain, since each needs the other program to act differently.
Only the Helper can see a crafted `sumvec` report's fault before it counts it. Only the collector can see damage to a share,
by which time the Helper may refuse another. Only a Leader that abandons a job has its shares of it. A task or a clock can
change between any test and its job, and DAP makes the verdicts final. Another client's belief in an empty success never
reaches splitsum.

A valid report that is refused alone eight times, while other jobs pass, is rejected. To the Leader it looks like a report that always
makes the Helper refuse, which anybody may upload. Waiting for ever would let them hold any bucket, and a longer wait only moves the edge.

A Helper of 0.6.0 reads only 16 of the keys that it is asked about. Only its own upgrade changes that.

**Test.** Each is expected to fail. The manual's limits name a test that bounds each one's cost.

| Trigger | Test |
|---|---|
| A changed task | `changed-task-costs-a-job` |
| A falling clock | `reports_outlast_a_fall_of_other_software_s_clock_during_their_job` |
| A crafted report | `a_crafted_report_spares_its_bucket_at_other_software` |
| A damaged share | `a_damaged_share_that_other_software_gives_only_once_can_be_mended` |
| An abandoned job | `a_counted_job_that_a_foreign_leader_abandons_spares_its_bucket` |
| An empty success | `a_proxy_s_empty_success_is_not_believed_in_front_of_other_software` |
| A lone report | `a_valid_report_outlasts_minutes_in_which_only_it_is_refused` |
| A Helper of 0.6.0 | `a_helper_that_reads_16_names_is_asked_about_every_key` |
