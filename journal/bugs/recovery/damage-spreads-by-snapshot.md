# One flipped bit spread to every copy of a shard

**Found by** a model tester, working on storage.

**How it showed.** One bit flipped in a replay index's file on a shard's leader. Each follower that later needed a snapshot got
the bad file. The first lookup in that page then stopped all three replicas for good. If the bit was in the file's summary, the
receiver was found damaged instead, again and again, and the sender never.

**Cause.** A page is checked when it is read, and a snapshot copied files without reading their pages.

**Fix.** `Machines::verify` reads a checkpoint's files whole. The sender calls it first, and is rebuilt if it fails. The receiver
calls it before it tells Raft of the snapshot, and only refuses if it fails, which also covers a sender that runs 0.4.0. It has a
thread of its own, since it may take minutes.

**A wrong test.** Its first form assumed that the damaged node would be the one to send, and failed on a busy machine, where another may lead or a
new checkpoint may replace the damaged one. It now holds the snapshot, and cuts the other node off from the receiver.

**Cost.** Each end reads a snapshot's files once more.

**Tests.** `disks::a_leader_whose_snapshot_is_damaged_is_rebuilt_and_the_follower_that_needed_it_is_not`, and for the pages
`damage::a_flipped_bit_anywhere_in_a_file_is_an_error` and `damage::verifying_reads_every_page_of_a_long_file`.
