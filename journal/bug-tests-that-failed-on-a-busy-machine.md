# Some tests failed now and then

**Found by** a model-made run of the checks on a busy machine.

`reports_wait_while_a_url_differs_and_count_after_a_repair` saw 20 pending for 10. The ledger counts copies, and a write that
takes over 60 ms also goes to a second lane, so the test was wrong. That cause is from reading the code. It now demands that
every stored copy waits, and that the batch counts ten.

Two more tests then failed for that cause, with 30 waiting and 19 stored for 10:
`a_task_with_a_mistyped_helper_is_withdrawn_and_offered_again` and
`refused_uploads_fail_the_status_check_and_are_in_the_ledger_after_a_stop`. They now allow for copies too.
`a_full_leader_behind_haproxy_serves_collectors_and_tells_clients_to_come_back` had a connection refused. By reading, it
uploaded to a restarted node before that listened, so it now waits.

`the_timing_check_sees_a_difference_of_a_few_percent` once reached a t of 8, where it needs 10, beside the other steps that
only compute. It measures time, so it and the two checks that it vouches for now run alone. No limit was changed.

`a_full_leader_keeps_its_free_space_under_load_until_the_helper_lets_it_drain` once lost exactly its limit of 128 KiB. Each
shard's first checkpoint comes 22 to 31 s after its node starts, and writes about 40 KB of IDs that were claimed before the disk
was full. The measurement began at about 30 s, and the losses of four runs came in steps of that size. It now begins once every
group has a checkpoint, and four runs then lost nothing at all. A one-time write before that checkpoint is no longer seen.

In another run of it, 85 reports with large sums drained during the second measurement, and took 25 MB where 17 were allowed. By
reading, the bound allowed for their log entries, but not for the checkpoint of the same sums. A first attempt waited longer before
measuring, and an independent model refused that as a change of timing. What it proposed instead stands: draining may also take the
measured growth of the saved state, up to the size of the drained reports, and space that was gained earlier no longer hides a loss.
No report drained in the runs since, so the new bound has not been exercised. Runs now lose 57 to 90 KB of the 128 KiB.

`old_copies_of_every_disk_serve_nothing_until_recover_and_status_says_why` failed 1 run in 3, when node 3's copy held more of a lane
than node 1's. `recover` rightly left that lane to node 3, so the test now follows that advice. Nobody else has checked that change.

The case `refused-withdrawal-ends-the-task` once ran for minutes, because each of its uploads waited for the key of a Helper that the
case had stopped. They now give up after 3 s.

`no_upload_fails_behind_haproxy_while_each_node_is_restarted_in_turn` had 990 connections time out. The fleet allows 2 s to
connect. It passed twice at a load of 25 to 50 on 32 cores, and `everything_survives_a_restart_of_every_node`, which once
failed 1 run in 12, passed 60 of 60 there. **Neither cause was found, and neither test was changed.**
