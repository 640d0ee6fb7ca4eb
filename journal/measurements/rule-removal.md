# Removing each rule

A test that passes without a rule does not protect it. So each clause of each rule that has code of its own was taken
out in turn, in a scratch copy, to see what fails.

## R1 to R14

Commit 20cf4d7, 109 removals. Each was put behind a switch, so that one build served all; with no switch set,
everything passed. The tests were `cargo test -p splitsum-lab --test sim` and `cargo test -p splitsum-state --test
machines` (modules `guards` and `race`). **Every removal makes a test fail.**

- The first round left eight removals unnoticed, marked †. Each now has a test.
- Random seeds alone miss 52 of the 109. Most of those need a foreign Leader or Helper, a driver that skips its own
  check, or an order of events that 200 seeds do not draw. Two are caught by seeds alone.
- Three checks are made twice, by a driver and again by control. Control's was removed alone, and then both.
- Without "splitting closes the job", jobs multiply without end, and the run was stopped after 100 seconds.
- "That copy is from metadata in which the lane serves" trips the simulator's check that a group is not used before it has
  three voters, so nearly everything fails. The race model's `LaneStartsFromOldView` shows the report that it would lose.
- Not removed, since no line of code stands for them: that verdicts and sums, or outcome and sums, are *one* entry
  (R6, R7); that the Helper's owner is *secret*-keyed (R3); and that a lane retires only when final (R12: lanes never retire).

"Others" counts further named tests that fail, and "Seeds" how many of the 200 random runs do. "Where" is the code's
present place, under `crates/`. The test that the last two rows of R9 name has since been replaced, when its rule changed,
and those two removals have not been repeated.

| Rule | Clause removed | Where | A test that fails | Others | Seeds |
|---|---|---|---|---|---|
| R1 | Success waits for the entry | `aggregator/src/leader/upload/handler.rs` | `uploads::there_is_no_success_before_the_entry_commits` | 12 | 69 |
| R1 | Success needs the bucket open when applied | `aggregator/src/leader/upload/handler.rs` | `uploads::a_copy_that_finds_its_bucket_closed_is_no_success_and_claims_nothing` | 5 | 60 |
| R1 | A refused copy is not queued, so never claims | `state/src/lane/` | `uploads::a_copy_that_finds_its_bucket_closed_is_no_success_and_claims_nothing` | 4 | 53 |
| R2 | No definite refusal while an attempt is in flight | `aggregator/src/leader/upload/report_writer.rs` | `uploads::a_refusal_is_not_definite_while_another_attempt_may_have_stored_the_report` | 0 | 2 |
| R2 | No definite refusal after an unknown outcome † | `aggregator/src/leader/upload/report_writer.rs` | `uploads::a_refusal_is_not_definite_after_an_attempt_with_an_unknown_outcome` | 0 | 0 |
| R3 | The first owner wins | `state/src/shard/` | `helper::one_report_in_ten_concurrent_jobs_is_accepted_in_one` | 9 | 198 |
| R3 | The first owner wins again | `state/src/shard/` | `helper::a_shard_that_cannot_be_reached_fails_the_attempt_and_not_the_report` | 7 | 154 |
| R3 | The Leader skips lost claims | `aggregator/src/leader/aggregation/` | `uploads::a_report_sent_to_every_node_counts_once` | 5 | 198 |
| R3 | A copy's owner includes its lane | `aggregator/src/core/hash.rs` | `uploads::a_report_sent_to_every_node_counts_once` | 2 | 67 |
| R3 | A copy's owner includes its index | `aggregator/src/core/hash.rs` | `uploads::one_id_counts_once_across_buckets_and_again_in_another_task` | 1 | 141 |
| R3 | A copy's owner includes its section † | `aggregator/src/core/hash.rs` | `uploads::copies_of_one_id_in_two_sections_of_one_entry_have_different_owners` | 0 | 0 |
| R3 | A copy's owner includes its position | `aggregator/src/leader/aggregation/` | `uploads::a_report_sent_to_every_node_counts_once` | 0 | 8 |
| R3 | The Helper's owner includes the job's ID | `aggregator/src/core/hash.rs` | `helper::a_job_is_its_id_and_its_body_together` | 0 | 0 |
| R3 | The Helper's owner includes the body | `aggregator/src/core/hash.rs` | `helper::a_job_is_its_id_and_its_body_together` | 0 | 0 |
| R3 | The Helper rejects lost claims | `aggregator/src/helper/aggregation.rs` | `helper::one_report_in_ten_concurrent_jobs_is_accepted_in_one` | 3 | 0 |
| R3 | A job that repeats an ID is refused | `dap/src/job.rs` | `helper::a_job_that_repeats_an_id_is_refused` | 0 | 0 |
| R3 | Only reports that passed are claimed | `aggregator/src/helper/aggregation.rs` | `helper::only_a_report_that_passes_every_check_claims_its_id` | 0 | 0 |
| R3 | IDs are unique across buckets | `aggregator/src/leader/aggregation/` | `uploads::one_id_counts_once_across_buckets_and_again_in_another_task` | 1 | 0 |
| R3 | IDs belong to one task | `aggregator/src/core/hash.rs` | `uploads::one_id_counts_once_across_buckets_and_again_in_another_task` | 0 | 0 |
| R4 | A job is recorded before its first send | `aggregator/src/leader/aggregation/` | `jobs::a_job_is_not_sent_until_it_is_fixed` | 4 | 105 |
| R4 | Reports that are taken cannot join another job | `state/src/lane/` | `jobs::entries_from_a_former_leader_change_nothing` | 3 | 117 |
| R4 | A resend leaves out the same lost claims | `aggregator/src/leader/aggregation/` | `seeds::random_faults_break_no_promise` | 0 | 87 |
| R4 | A resend keeps its ID | `aggregator/src/leader/aggregation/` | `jobs::a_job_is_resent_unchanged_after_failover_key_rotation_and_ageing` | 6 | 110 |
| R4 | A job of another encoding is not sent † | `aggregator/src/leader/aggregation/` | `jobs::a_job_that_a_newer_version_fixed_is_kept_and_not_sent` | 0 | 0 |
| R4 | Keys outlive pending reports | `state/src/control/keys.rs` | `jobs::a_job_is_resent_unchanged_after_failover_key_rotation_and_ageing` | 0 | 8 |
| R5 | A job is never given up | `aggregator/src/leader/aggregation/` | `time::a_report_admitted_at_the_age_limit_outlives_an_outage` | 1 | 10 |
| R5 | A job with nothing to send finishes locally | `aggregator/src/leader/aggregation/` | `jobs::a_job_with_nothing_to_send_settles_without_the_helper` | 2 | 103 |
| R5 | Only `invalidMessage` splits a job | `aggregator/src/leader/aggregation/` | `foreign_helper::any_other_refusal_raises_an_alarm_and_the_job_is_resent_whole_and_slowly` | 0 | 8 |
| R5 | `invalidMessage` does split it | `aggregator/src/leader/aggregation/` | `foreign_helper::a_job_that_the_helper_calls_invalid_is_halved_down_to_the_report` | 0 | 17 |
| R5 | An accepted job counts in any lane | `aggregator/src/leader/aggregation/` | `foreign_helper::a_report_refused_alone_is_rejected_once_a_job_is_accepted_in_any_lane` | 0 | 0 |
| R5 | Splitting closes the job | `state/src/lane/` | `foreign_helper::a_job_that_the_helper_calls_invalid_is_halved_down_to_the_report` | 0 | - |
| R5 | A lone report waits for another accepted job | `aggregator/src/leader/aggregation/` | `foreign_helper::a_report_refused_alone_is_rejected_once_a_job_is_accepted_in_any_lane` | 1 | 0 |
| R5 | A job that finished locally is no accepted job | `state/src/lane/` | `foreign_helper::a_helper_that_calls_everything_invalid_costs_no_report` | 0 | 0 |
| R5 | Other refusals raise an alarm | `aggregator/src/leader/aggregation/` | `foreign_helper::any_other_refusal_raises_an_alarm_and_the_job_is_resent_whole_and_slowly` | 4 | 0 |
| R5 | A refused job is resent slowly | `aggregator/src/leader/aggregation/` | `foreign_helper::any_other_refusal_raises_an_alarm_and_the_job_is_resent_whole_and_slowly` | 1 | 0 |
| R5 | An undecodable reply is a failed attempt | `aggregator/src/leader/aggregation/` | `foreign_helper::a_reply_that_cannot_be_decoded_is_a_failed_attempt` | 0 | 91 |
| R5 | A report from the future is held | `aggregator/src/leader/upload/handler.rs` | `time::a_report_from_the_near_future_is_held_until_its_time` | 0 | 183 |
| R5 | Stuck reports move forward | `aggregator/src/leader/aggregation/relocate.rs` | `jobs::a_stuck_task_neither_holds_up_another_nor_pins_its_log` | 1 | 0 |
| R5 | Moved reports keep their owners | `state/src/lane/section.rs` | `jobs::a_report_that_has_moved_still_owns_its_claim` | 0 | 3 |
| R5 | A move retires the originals | `state/src/lane/` | `jobs::a_stuck_task_neither_holds_up_another_nor_pins_its_log` | 1 | 63 |
| R5 | One task leaves memory to the others | `aggregator/src/leader/aggregation/` | `jobs::a_stuck_task_neither_holds_up_another_nor_pins_its_log` | 0 | 0 |
| R6 | A commit adds nothing to a closed bucket | `state/src/shard/` | `helper::a_job_that_is_under_way_when_the_share_is_released_adds_nothing` | 0 | 0 |
| R6 | Nor to an expired one † | `state/src/shard/` | `guards::a_job_adds_nothing_to_a_bucket_that_expired_while_it_was_verified` | 0 | 0 |
| R6 | The first entry wins | `state/src/shard/` | `helper::one_job_sent_many_times_at_once_around_crashes_counts_once` | 4 | 139 |
| R6 | The reply is built from the winning entry | `aggregator/src/helper/aggregation.rs` | `helper::the_first_verdict_stands_even_if_it_was_too_early` | 1 | 0 |
| R6 | The entry is kept until its buckets expire | `aggregator/src/helper/aggregation.rs` | `jobs::a_job_is_resent_unchanged_after_failover_key_rotation_and_ageing` | 1 | 7 |
| R6 | An entry that would be forgotten at once is refused | `state/src/shard/` | `guards::a_job_whose_record_would_be_forgotten_at_once_is_not_committed` | 0 | 0 |
| R7 | An outcome closes its job | `state/src/lane/` | `jobs::entries_from_a_former_leader_change_nothing` | 3 | 93 |
| R7 | An outcome accounts for each report | `state/src/lane/` | `guards::an_outcome_applies_only_if_it_accounts_for_each_report_of_a_live_job` | 0 | 0 |
| R7 | Jobs of expired buckets are skipped | `state/src/lane/` | `guards::an_outcome_applies_only_if_it_accounts_for_each_report_of_a_live_job` | 1 | 9 |
| R7 | Queues of expired buckets are dropped | `state/src/lane/` | `seeds::random_faults_break_no_promise` | 0 | 6 |
| R8 | A failed claim fails the attempt | `aggregator/src/batching/claims.rs` | `helper::a_shard_that_cannot_be_reached_fails_the_attempt_and_not_the_report` | 1 | 37 |
| R8 | An unknown task needs a fresh read | `server/src/http/dap/` | `uploads::a_new_task_works_at_once_on_nodes_whose_cache_lacks_it` | 2 | 198 |
| R8 | An unknown key needs a fresh read, at upload † | `aggregator/src/leader/upload/handler.rs` | `uploads::a_key_that_a_nodes_cache_lacks_costs_no_report` | 0 | 21 |
| R8 | The same in the Leader's job † | `aggregator/src/leader/aggregation/` | `uploads::a_key_that_a_nodes_cache_lacks_costs_no_report` | 0 | 3 |
| R8 | The same in the Helper's job † | `aggregator/src/helper/aggregation.rs` | `uploads::a_key_that_a_nodes_cache_lacks_costs_no_report` | 0 | 4 |
| R8 | A failed read is a 503 | `aggregator/src/core/` | `uploads::a_node_that_cannot_reach_control_calls_no_task_unknown` | 1 | 27 |
| R8 | The read begins after the request | `aggregator/src/core/` | `uploads::a_read_that_began_before_a_task_was_added_does_not_make_it_unknown` | 0 | 1 |
| R8 | Reads are shared | `aggregator/src/core/` | `uploads::requests_for_unknown_tasks_share_few_reads_of_control` | 0 | 0 |
| R8 | Reads are rate-limited | `aggregator/src/core/` | `uploads::requests_for_unknown_tasks_share_few_reads_of_control` | 0 | 0 |
| R9 | The Helper checks its own joint randomness part | `crypto/src/prio3/aggregator.rs` | `jobs::invalid_reports_are_rejected_alone_by_reason` | 1 | 58 |
| R9 | The Leader checks a foreign Helper's answer | `aggregator/src/leader/aggregation/` | `foreign_helper::the_leader_rejects_what_a_foreign_helper_wrongly_accepts` | 0 | 0 |
| R9 | The Leader checks the IDs in a reply | `aggregator/src/leader/aggregation/` | `foreign_helper::answers_for_other_ids_are_rejected_and_the_helpers_count_decides_the_batch` | 0 | 0 |
| R9 | The Leader checks the length of a reply † | `aggregator/src/leader/aggregation/` | `foreign_helper::a_reply_with_an_answer_too_many_is_believed_in_nothing` | 0 | 0 |
| R9 | A disagreement raises an alarm | `aggregator/src/leader/aggregation/` | `foreign_helper::a_reply_with_an_answer_too_many_is_believed_in_nothing` | 2 | 0 |
| R10 | A claim behind the watermark is too old | `state/src/shard/` | `time::a_report_replayed_as_its_id_is_forgotten_after_eight_days_never_counts_twice` | 0 | 2 |
| R10 | IDs are forgotten no sooner than that | `state/src/shard/` | `time::a_report_replayed_as_its_id_is_forgotten_after_eight_days_never_counts_twice` | 0 | 1 |
| R10 | The Helper rejects a claim that is too old | `aggregator/src/helper/aggregation.rs` | `time::a_report_replayed_as_its_id_is_forgotten_after_eight_days_never_counts_twice` | 0 | 0 |
| R10 | Control's watermark only moves forward | `state/src/control/tasks.rs` | `guards::the_watermark_never_moves_back_in_control_or_in_a_copy` | 0 | 0 |
| R10 | A group's watermark only moves forward | `state/src/aggregates.rs` | `guards::the_watermark_never_moves_back_in_control_or_in_a_copy` | 0 | 0 |
| R10 | The grace period | `state/src/control/tasks.rs` | `time::a_report_admitted_at_the_age_limit_outlives_an_outage` | 1 | 0 |
| R10 | Each step is limited | `state/src/control/tasks.rs` | `guards::a_job_adds_nothing_to_a_bucket_that_expired_while_it_was_verified` | 1 | 0 |
| R10 | Steps are paced | `aggregator/src/background/placement.rs` | `time::even_when_every_clock_leaps_the_watermark_keeps_its_pace` | 0 | 0 |
| R10 | Time is a majority's | `aggregator/src/core/clock.rs` | `time::one_wrong_clock_or_a_wild_timestamp_moves_nothing` | 1 | 50 |
| R10 | Two clocks must agree to set the first time | `aggregator/src/core/clock.rs` | `time::a_node_that_starts_with_one_voter_down_does_not_go_by_a_clock_that_is_behind` | 0 | 13 |
| R10 | Readings from before a pause are dropped | `aggregator/src/core/clock.rs` | `time::a_node_that_is_paused_while_it_reads_the_clocks_does_not_fall_behind` | 0 | 0 |
| R10 | Uploads past the age limit are refused | `aggregator/src/leader/upload/handler.rs` | `time::a_report_replayed_as_its_id_is_forgotten_after_eight_days_never_counts_twice` | 0 | 0 |
| R10 | The Leader refuses timestamps far ahead | `aggregator/src/leader/upload/handler.rs` | `time::operators_whose_clocks_are_ten_minutes_apart_agree_on_each_batch` | 0 | 105 |
| R10 | The Helper rejects them | `aggregator/src/helper/aggregation.rs` | `helper::only_a_report_that_passes_every_check_claims_its_id` | 3 | 27 |
| R11 | A seal needs the minimum (control) | `state/src/control/batches.rs` | `guards::a_seal_needs_the_minimum_and_the_end_of_the_grace_period` | 1 | 0 |
| R11 | A seal needs the minimum (driver and control) | `aggregator/src/leader/collection/` | `collection::neither_operator_releases_9999_valid_and_500_invalid_reports_with_a_minimum_of_10000` | 4 | 150 |
| R11 | A seal needs the interval's end (control) | `state/src/control/batches.rs` | `guards::a_seal_needs_the_minimum_and_the_end_of_the_grace_period` | 0 | 0 |
| R11 | A seal needs the interval's end (driver and control) | `state/src/control/tasks.rs` | `collection::a_request_that_waits_for_its_minimum_or_its_end_closes_nothing` | 4 | 39 |
| R11 | The grace after the end | `state/src/control/tasks.rs` | `collection::a_request_that_waits_for_its_minimum_or_its_end_closes_nothing` | 4 | 0 |
| R11 | A seal rules out overlap | `state/src/control/batches.rs` | `collection::of_two_overlapping_requests_one_gets_a_result` | 1 | 162 |
| R11 | A batch is sealed once | `state/src/control/batches.rs` | `guards::a_seal_needs_a_request_and_is_made_once` | 0 | 0 |
| R11 | The batch's lanes are those that the seal recorded | `aggregator/src/leader/collection/` | `collection::a_batch_includes_lanes_that_its_driver_had_not_heard_of` | 0 | 0 |
| R11 | A waiting request closes nothing | `state/src/control/batches.rs` | `collection::a_request_that_waits_for_its_minimum_or_its_end_closes_nothing` | 9 | 161 |
| R12 | Sums wait until the lane has applied the seal | `state/src/aggregates.rs` | `guards::sums_are_unsettled_until_the_lane_has_applied_the_seal` | 1 | 0 |
| R12 | That, and the driver spreading the seal | `aggregator/src/leader/collection/` | `collection::a_report_that_races_the_seal_through_an_empty_lane_is_in_both_shares_or_neither` | 9 | 27 |
| R12 | A new lane takes nothing before its first copy | `state/src/lane/` | `collection::a_lane_that_is_added_after_a_seal_takes_no_report_for_it` | 1 | 0 |
| R12 | That copy is from metadata in which the lane serves | `aggregator/src/background/follow.rs` | `collection::a_lane_that_is_added_after_a_seal_takes_no_report_for_it` | 75 | 145 |
| R12 | A copy of the seals never goes back | `state/src/aggregates.rs` | `guards::the_watermark_never_moves_back_in_control_or_in_a_copy` | 0 | 0 |
| R12 | Sums wait for pending reports | `state/src/aggregates.rs` | `collection::a_collection_during_a_backlog_includes_every_acknowledged_report` | 10 | 125 |
| R12 | Sums are kept while sealed | `state/src/aggregates.rs` | `guards::sums_that_are_gone_are_an_error_and_never_zero` | 39 | 198 |
| R12 | A failure is reported | `state/src/control/batches.rs` | `foreign_helper::answers_for_other_ids_are_rejected_and_the_helpers_count_decides_the_batch` | 1 | 0 |
| R12 | A failed batch is driven on | `state/src/control/batches.rs` | `collection::a_sealed_batch_is_driven_on_after_a_failure_and_a_delete` | 0 | 0 |
| R12 | A deleted batch is driven on | `state/src/control/batches.rs` | `collection::a_sealed_batch_is_driven_on_after_a_failure_and_a_delete` | 0 | 32 |
| R12 | An expired batch is never released | `state/src/control/batches.rs` | `guards::no_result_is_stored_below_the_minimum_or_for_an_expired_batch` | 1 | 8 |
| R13 | The Helper checks the minimum (control) | `state/src/control/batches.rs` | `guards::no_result_is_stored_below_the_minimum_or_for_an_expired_batch` | 0 | 0 |
| R13 | The Helper checks the minimum (handler and control) | `aggregator/src/helper/aggregate_share.rs` | `guards::no_result_is_stored_below_the_minimum_or_for_an_expired_batch` | 2 | 0 |
| R13 | It checks the count | `aggregator/src/helper/aggregate_share.rs` | `helper::a_wrong_count_or_checksum_releases_nothing_and_changes_nothing` | 0 | 0 |
| R13 | It checks the checksum | `aggregator/src/helper/aggregate_share.rs` | `helper::a_wrong_count_or_checksum_releases_nothing_and_changes_nothing` | 0 | 0 |
| R13 | A later request must match the first | `aggregator/src/helper/aggregate_share.rs` | `helper::a_wrong_count_or_checksum_releases_nothing_and_changes_nothing` | 0 | 0 |
| R13 | The share is recorded in control | `aggregator/src/helper/aggregate_share.rs` | `helper::the_helper_releases_no_small_batch_and_no_overlapping_one` | 6 | 34 |
| R13 | Shards are sealed before the reply | `aggregator/src/helper/aggregate_share.rs` | `helper::a_job_that_is_under_way_when_the_share_is_released_adds_nothing` | 0 | 0 |
| R14 | The first result wins | `state/src/control/batches.rs` | `collection::a_result_from_a_former_leader_replaces_nothing` | 2 | 14 |
| R14 | The Helper's reply is the stored share | `aggregator/src/helper/aggregate_share.rs` | `helper::concurrent_requests_for_a_share_get_the_first_one_stored` | 1 | 14 |
| R14 | Sums that are gone are an error | `state/src/aggregates.rs` | `guards::sums_that_are_gone_are_an_error_and_never_zero` | 0 | 5 |

## R15 and R16, and replication's part in other rules

Each clause was removed from the `multiraft` crate in turn. The tests are in `cargo test -p splitsum-multiraft`. The clauses on
rounds, learners and empty answers need schedules that hosts cannot be driven into from outside:
[the model](../decisions/recovery-model.md#each-clause-is-needed) removes those, and the unit tests of `Inquiry` pin them in the code.

| Rule | Clause removed | A test that fails |
|---|---|---|
| R15 | Addressing a replica by identity, not by node | `an_empty_disk_lends_no_vote` |
| R15 | Telling damage from a torn tail | `a_flipped_byte_before_the_last_batch_is_damage_or_padding` |
| R15 | Keeping a replaced voter as a learner | `a_replaced_voter_stays_a_learner_until_every_voter_knows` |
| R15 | Waiting for every voter before dropping it | `a_replaced_voter_stays_a_learner_until_every_voter_knows` |
| R15 | Committing the membership once more | `a_replaced_voter_stays_a_learner_until_every_voter_knows` |
| R15 | A sole voter never resuming without its mark | `the_founders_old_copy_does_not_lead_alone_after_a_reboot_either` |
| R15 | Never shrinking a group | `a_directory_from_before_the_group_grew_does_not_shrink_it` |
| R16 | Recovery | `an_old_disk_takes_no_part_until_every_other_member_has_answered` |
| R16 | Raising the mark at each sync | `an_old_disk_takes_no_part_until_every_other_member_has_answered` |
| R16 | Refusing candidates who are behind | `an_old_disk_neither_stands_nor_backs_a_candidate_who_is_behind_what_it_learnt` |
| R16 | Never standing while recovering | `an_old_disk_neither_stands_nor_backs_a_candidate_who_is_behind_what_it_learnt` |
| R16 | Having no mark while recovering | `an_old_disk_neither_stands_nor_backs_a_candidate_who_is_behind_what_it_learnt` |
| R16 | Adopting the term | `an_old_disk_adopts_the_learnt_term` |
| R16 | Asking afresh | `a_replica_asks_afresh_when_the_position_it_learnt_is_gone` |
| R16 | Consulting the directory when a voter is empty or recovering | `an_old_disk_beside_a_removed_replica_and_an_empty_disk_waits_for_a_fresh_directory` |
| R16 | Waiting for a fresh directory | `an_old_disk_beside_a_removed_replica_and_an_empty_disk_waits_for_a_fresh_directory` |
| R16 | Control taking its answerers' directories | `an_old_disk_beside_a_removed_replica_hears_of_the_move_from_the_node_that_deleted_its_own` |
| R17 | Reusing the oldest purged segment first | `a_busy_log_writes_over_all_that_was_purged` |
| R17 | Zeroing a reused file past its segment's end | `a_busy_log_writes_over_all_that_was_purged` |
| R2 | Never proposing again after an unknown outcome | `a_few_random_faults_lose_and_repeat_nothing` |
| R8 | Confirming the lead before a read | `a_paused_leader_never_answers_from_its_old_state` |

## R17 and R18

31 removals, each behind a switch in one build, by a model-made review that wrote none of the code. **Every removal makes
a test fail.** Those marked † fail only in a test that was added for them; only the tests near each clause were run. Some
clauses have no line to remove, so a leak was planted instead. "The logging test" is
`no_share_key_token_or_client_address_shows_in_logs_metrics_or_errors`, and "the doors test" is
`each_credential_opens_only_its_own_door`. The first is ignored by a plain `cargo test`, and run by `.ci/run`.

| Rule | Removed or planted | A test that fails |
|---|---|---|
| R17 | A decrypted share goes into a lane's log | the logging test |
| R17 | A decrypted share is logged | the logging test |
| R17 | A token is logged | the logging test |
| R17 | A client's address is logged | the logging test |
| R17 | A lane lets go of finished reports † | `a_lane_needs_a_report_until_it_settles_and_no_longer` |
| R17 | The log is purged behind what is needed | `needed_entries_stay_and_the_rest_leave_the_disk_after_traffic_stops` |
| R17 | `Secret` prints nothing † | `a_secret_prints_nothing_of_itself` |
| R17 | `PrivateKey` prints nothing † | `keys_and_plaintexts_print_nothing_of_themselves` |
| R17 | `Plaintexts` prints nothing † | the same |
| R17 | `BatchAggregation` prints no share | `aggregations_add_up_across_jobs_and_storage` |
| R17 | A log entry prints nothing | `heads_and_checkpoints_are_never_on_disk_in_the_clear` |
| R18 | Entries' heads are encrypted | the same |
| R18 | Checkpoints are encrypted | the same |
| R18 | Sums go in an entry's head, never its body | the logging test |
| R18 | Each nonce is fresh † | `no_two_messages_share_a_key_stream` |
| R18 | The key lies outside the data directory | `a_wrong_node_file_is_named_with_its_key_and_cause` |
| R18 | A caller checks the authority | `a_certificate_of_another_authority_is_refused_in_both_directions` |
| R18 | The node that is called checks it too | the same |
| R18 | A caller must show a certificate † | `a_caller_needs_the_certificate_of_the_node_that_it_says_it_is` |
| R18 | That certificate must name the caller † | the same |
| R18 | The peer's token | `a_missing_or_wrong_token_is_refused_before_the_body_is_read` |
| R18 | The collector's token | the same |
| R18 | Both are checked before the body is read | the same |
| R18 | Polls and DELETEs need the token too † | `a_request_without_a_body_needs_its_token_too` |
| R18 | A token is good for one task † | the doors test |
| R18 | The admin token is no collector's token † | the doors test |
| R18 | The admin token | the doors test |
| R18 | It is checked before the body is read | the doors test |
| R18 | Joining needs an invitation | the doors test |
| R18 | Adding a task again cannot replace its verify key † | `a_task_that_is_added_again_keeps_its_verify_key` |
| R18 | Nor does it succeed with another key † | the same |
