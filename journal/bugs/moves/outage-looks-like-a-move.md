# An outage of the Helper can look like a move

**Found by** a model tester of [the fix for a moved Helper](moved-task-loses-cached-keys.md), which caused it. That fix is kept, since the old bug lost acknowledged reports, and this one gives 503.

**How it shows.** With no move, most uploads got 503 in three cases: the Helper rotated its key while its ingress refused jobs; a fourth address in the link led to another
DAP server, and the Helper was killed; or that address had been the Helper's, and now had a stranger's certificate. With jobs that took 3 s, a rotation cost three or four uploads.

**Cause.** A Helper advertises only its newest key, so after a rotation all its keys are new until an inquiry is answered, for which it has 2 s. Keys count as a sign from any
address, and an address that has once answered is never forgotten (`peer/move_watch.rs` and `peer/span.rs`).

**Fix, for a rotation.** The Helper's reply names the last four keys that it has made and retired, in `splitsum-retired`. No other cluster can have
those, so one that the Leader knows counts as a known key. Imported keys are left out. Naming the cluster was turned down, since control would have to store that name.

**What failed, for an address.** An address that showed either sign was taken for a stranger's once the Helper had since given a known key at another. That ended the 503s.
But a move looks just the same if the new Helper gets one of the addresses while the old one still works. Unless the Leader could reach and trust `helper_url`, it then
acknowledged reports for a key that was gone, so the change was taken out. Counting keys only from an address that has given a known one loses the same reports.

**What is left.** That address, a rotation whose header is missing, and one of an imported key, which a model tester showed. Another cluster may hold that key too. Each looks just like a move, and 503 is the safe answer.

**Cost.** Up to 90 bytes in each reply with a Helper's keys.

**Tests.** `tests/cases/moves/outage-looks-like-a-move`, which is expected to fail with `--stranger`. In the simulator, `a_rotation_at_a_helper_that_answers_no_job_in_time_stops_no_upload` and
`a_move_that_takes_one_address_first_is_seen_once_the_others_fail`. `nor_does_one_behind_a_proxy_that_strips_headers` is expected to fail.
`so_do_they_while_a_helper_with_only_new_keys_answers_nothing_for_the_task` had a plain rotation stand for a move. It now has one with no header, and a Helper that names another key.

**Later.** The Leader [no longer guesses at a move](../../decisions/keys-go-with-the-task.md), and `--stranger` passes.
