# Three tests failed now and then

**Found by** a model-made run of the checks on a busy machine.

`reports_wait_while_a_url_differs_and_count_after_a_repair` saw 20 pending for 10. The ledger counts copies, and a write that
takes over 60 ms also goes to a second lane, so the test was wrong. That cause is from reading the code. It now demands that
every stored copy waits, and that the batch counts ten.

`no_upload_fails_behind_haproxy_while_each_node_is_restarted_in_turn` had 990 connections time out. The fleet allows 2 s to
connect. It passed twice at a load of 25 to 50 on 32 cores, and `everything_survives_a_restart_of_every_node`, which once
failed 1 run in 12, passed 60 of 60 there. **Neither cause was found, and neither test was changed.**
