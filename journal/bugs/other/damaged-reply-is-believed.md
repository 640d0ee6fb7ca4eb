# A damaged reply finished a job wrongly

**Found by** a model tester, working on jobs, and one of an earlier round.

**How it showed.** A proxy damaged one answer in every reply to a job for three minutes, or for only half a minute after
an outage. The Leader rejected a report that the Helper had counted, and the batch was withheld. Damage that left a
reply well formed was believed at once.

**Cause.** Nothing told the Helper's reply from a changed one. The three minutes were counted as 18 failures of any
kind, which an outage used up.

**Fix.** A splitsum Helper puts a receipt on each reply, and checks each request against its `Content-Digest`. Without a
right receipt the Leader makes an inquiry, and otherwise waits. For other Helpers only identical replies are counted
(`streak.rs`).

**Cost.** Behind a proxy that strips the receipt, each job takes a second request. One that also blocks inquiries stops
counting, with an alarm. One that strips `Content-Digest` and damages a request can still cost the batch.

**Test.** `no_damage_to_replies_changes_a_verdict_however_long_it_lasts`,
`a_restart_does_not_forget_that_the_helper_vouches`, `a_request_that_is_damaged_on_its_way_costs_no_report`,
`an_outage_does_not_shorten_the_wait_for_a_foreign_helpers_sound_reply`, in
`crates/lab/tests/sim/foreign_helper/proxies.rs`.
