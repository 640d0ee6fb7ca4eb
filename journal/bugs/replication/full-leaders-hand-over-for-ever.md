# Two full disks with slow syncs caused one election after another

**Found** by a model, after `a_backlog_drains_though_two_disks_filled_while_uploads_were_on_their_way` had failed once on a very busy machine. That run kept no
logs of its nodes. Starved of processor time alone, the test passed. With 400 ms added to each sync of the Leader it failed with the same words.

**Cause.** Both full nodes handed all their groups to the third at once. Its votes queued for its disk, so the full voters stood before it had won. One that won handed
over again, and those votes kept the disks busy. Storing every vote was suspected, but release 0.8.0 does it too.

**Fix.** A leader whose disk is only full hands over at once only if the others are a quorum with room, even a slow one. Otherwise no leader could admit an upload, and any can drain a backlog. It still
gives a group back to its preferred node.

| An idle Leader, two disks filled, 220 ms a sync | Elections won in 75 s |
|---|---|
| Release 0.8.0 | 109, and still going on |
| Before the fix | 128, and still going on |
| With it | 0 |

**What remains.** A node that is the only full one still hands over all its groups at once. That was not tried with slow syncs.

**Test.** `a_full_leader_keeps_a_group_that_cannot_commit_without_it`.
