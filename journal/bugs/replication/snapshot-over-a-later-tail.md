# A snapshot stopped a follower whose shorter log ended in a later term

**Found** by [the storm](../../decisions/a-storm-on-the-real-raft.md), in its first full run. `openraft` failed an assertion as it installed a snapshot.

**Cause.** The follower had led a term, and still had that term's uncommitted first entry. The snapshot ended further on, at an entry of an earlier term that a later one had
committed. `openraft` asserts that a snapshot beyond the log's end is also of no earlier term. It does so only in a debug build, and by reading, a release goes on rightly.

**Fix.** Before a snapshot is installed, Raft was already made to cut off an entry in the place of the snapshot's last. It now cuts from the first entry of a later term, if that comes sooner.

**Test.** `a_snapshot_replaces_a_shorter_log_that_ends_in_a_later_term`.
