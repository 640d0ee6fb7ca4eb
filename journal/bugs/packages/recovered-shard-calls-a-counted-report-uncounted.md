# A recovered shard called counted reports uncounted

**Found by** a model developer, by reading, before 0.9.0.

**How it showed.** In the simulator, a Leader's shards were recovered to a moment within a bucket that had since been collected. Until they had told
control, the Leader said of four counted reports that they had not counted. A device would have sent them again, with only the Helper's IDs in the way.

**Cause.** The Leader asks the groups whether they have been recovered, since they serve before control knows. But it asked those that hold
sums, and a Leader's shards hold none.

**Fix.** It also asks the shards that have answered. A shard now marks a bucket only as it learns of its collection, and only if its IDs lie
in one cohort. Before, a bucket of format 8 could be marked later, and a marker could outlast one of two cohorts.

**Test.** `no_counted_report_is_called_uncounted_although_no_shard_has_told_control_of_its_recovery`,
`a_bucket_that_was_collected_before_format_9_gives_no_proof_though_its_cohort_lasts_until_then`,
`a_bucket_with_ids_in_two_cohorts_gives_no_proof_once_the_first_has_gone`.
