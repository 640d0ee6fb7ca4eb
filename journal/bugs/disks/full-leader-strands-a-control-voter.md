# A voter of control could not catch up on a Leader whose backlog had filled the disks

**Found by** a model tester. [Moving results to files](../collect/control-keeps-every-result.md) caused it, and it was never released.

**How it showed.** A Leader had 95 MB of results and a small reserve, and a backlog had filled its disks. A node that was away for a minute stayed behind in control until that backlog had
drained. With another node down, old results got 503.

**Cause.** A snapshot with files needs room for all of them beside the replica's own. The reserve follows the size of the groups' states, which no longer held the results.

**Fix.** Control's files count once in the level at which a disk is full, and once more in the reserve.

**A wrong guess.** The review had seen that the snapshot now needs room, and took that for no worse than a shard's. It missed that the reserve had shrunk too.

**Cost.** Control's voters keep twice their results free. While those were in the state, it was eight times.

**Test.** `compaction::the_reserve_has_room_for_a_snapshot_of_the_sources_files` in `multiraft`'s `hosts`.
