# A task that moved to a new splitsum cluster lost the reports of clients with saved keys (partly open)

**Found by** a model tester, working on the operator's tools.

**How it shows.** A new cluster takes an old one's URL, and imports its task. A client that has saved the old cluster's key
uploads, and is told of success. If the Helper has moved, its reports are rejected as `hpke_decrypt_error`. If the Leader has,
they are rejected or held. The ledger shows them, and keys are saved for up to a day.

**Cause.** The new cluster lacks the old one's private key, which cannot be exported. Every cluster's first key has the ID 1,
so a new Leader takes the old key for its own, and does not answer `outdatedConfig`. Nothing in DAP tells a client at upload
that the Helper's key is outdated.

**Fix, for a Leader.** For a task with a start, it tries its key at upload on each report that is dated within a week of that
start, and answers `outdatedConfig` if the report is for another. A whole decryption would not do: under DAP-18 it also fails for a
wrong parameter, and those reports must be stored so that a repair can save them. But the keystream does not depend on the
parameters, and a share's first six bytes are public lengths. So the Leader encrypts those, and compares. Nothing is decrypted.

**Fix, for a Helper.** The Leader already polls `hpke_config`. Control now keeps a name for each key that the Helper
[is known to have advertised](../keys/wrong-address-condemns-a-key.md). When one is no longer advertised, an inquiry asks which of them the Helper lacks, and
the Leader refuses their IDs for a week. A Helper whose own key has such an ID rotates to a free one. This works for any client.
The first version asked only when the advertised keys changed, and so went on refusing a key that the Helper had since imported. It
now asks again every 20 s while it refuses any. A model tester then found that a cache of `hpke_config` hid a move altogether. So it
also asks once a minute, and after a link to other addresses.

**Turned down.** A random first ID leaves one move in 256 unmended, and tells the Leader nothing of the Helper's key. Exporting
private keys is a new way to leak them, and helps only an operator who knows to use it.

**Fix, before the Leader has reached the new Helper** (`leader/peer/move_watch.rs`). A move often looks unlike an outage: the link meets
a certificate from another authority, or the URL that clients use gives keys that are all new. On either sign control marks the known keys
as in doubt, and their uploads get 503 until a review over the link has settled them. Asking for the lost keys at the clients' URL was
turned down: it sends the token where the operator has not linked, and the old Helper may still be there.

A model tester found two faults in that. A new Helper that gave its keys but answered nothing for the task, as with another token, was no outage, so nothing
looked. Now three seconds without a review start the look too. And one stale address with a stranger's certificate turned every outage into 503s. A certificate
now counts only at an address that has answered before, or if every address has one. A known key at the clients' URL does not outweigh it, since a cache may give that.

**Fix, for other software under DAP-09.** A model tester moved a task from a real Janus, which gives each task its own key and answers a poll
that names no task with 400. The Leader had never learned that key, and 180 of 180 reports were rejected. It now fetches the task's own keys once a
minute. It also tests each ID that such a Helper has stopped advertising, and refuses one that gets `hpke_unknown_config_id`.

**What is left, and why.**

- A move with neither sign, while the Leader can reach or trust no address of the new Helper, is an outage by all that the Leader can see. The only
  answer would be 503 in every outage, and browsers never retry, so each outage would then lose all of its reports.
- Each sign takes a poll to see: a second, ten for other software, and a minute behind a cache. The default start usually covers that.
- If new software gives its key an old key's ID, reports for the two look alike, and only splitsum can be asked to rotate. Under DAP-18 a lost
  key gives the same verdict as junk, so a test of the ID alone shows nothing.
- Clients that never fetch keys lose their reports as before, refused for a week and rejected after that.

**Cost.** One more X25519 for each upload in an imported task's first week. In one run of a test build on a busy machine, storing
a report took the Leader 13 µs against 10 in bulk, and 133 against 98 in a request of its own. Each task takes an inquiry a
minute, and a write to control at each of the Helper's rotations. Uploads are refused from when a Leader finds a shared ID until the Helper
has rotated: some seconds, or up to two minutes if a Helper's node is silent. Format 5 has two more commands.

A Helper that changes its authority without notice now gets uploads a 503 until it is reached. So can [a rotation](outage-looks-like-a-move.md) while only the link is down.

**Tests.** The case `moved-task-loses-cached-keys`, also with `--helper` and `--cached`, `--unlinked` or `--untrusted`. It is expected to fail only with
`--helper --untrusted --dap9 --own-key`. In the simulator, `a_task_that_has_moved_here_refuses_an_earlier_leaders_key_but_no_other_parameters`,
`a_helper_leaves_the_ids_of_an_earlier_helpers_keys_and_the_leader_refuses_them`,
`uploads_wait_while_a_helper_that_is_out_of_reach_shows_signs_of_a_move_and_only_then`,
`so_do_they_while_a_helper_with_only_new_keys_answers_nothing_for_the_task`, `an_address_that_has_long_been_a_strangers_stops_no_upload_in_an_outage` and
`an_earlier_helpers_key_is_refused_if_other_software_with_keys_for_each_task_lacks_its_id`.
