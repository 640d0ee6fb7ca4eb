# One full disk and a power cut stopped two sound nodes

**Found by** a model tester, working on copies of disks.

**How it showed.** Something else had filled one node's disk to the last byte. After a power cut the other two served nothing.

**Cause.** A rebooted replica must hear from every member, and only an open replica answered. Opening copied entries out of the shared
log and rewrote `meta`.

**Fix.** Opening takes no space, and those writes come when the replica is about to take part. After a write has failed for lack of room,
the replica opens again, and only answers inquiries until there is some. A file of ballast to delete at the start was the other idea,
but whatever fills the disk would take that too.

**A second fix.** If the full node's log was the longest, the others still waited for it, since their disks might be the old ones. They cannot tell an
entry that only it ever had from one that they acknowledged and forgot. And it could not pass the entry on, since to lead it must store a vote. Now a
recovering replica *borrows* the end of that log before its Raft starts, as a replica does in Viewstamped Replication. It takes only a log that ends later
than its own, in a term that it has adopted, and acknowledges nothing. The step went into the recovery model, which found no broken promise with it.

**A wrong guess.** The model was expected to lose a commit if a replica could also borrow a log that is not further. It did not, in the one opening
that was searched. The rule stays, since the argument rests on it.

**Cost.** A replica that is behind after its inquiry makes one more call to each member. A full node on 0.4.0 lends nothing, and nor does one that
[is not yet trusted](../upgrade/harm-from-before-the-upgrade.md), so its partners still wait until it has room.

**Tests.** `disks::two_sound_nodes_recover_from_a_power_cut_beside_one_whose_disk_has_not_a_byte_free`,
`disks::two_sound_nodes_recover_from_a_power_cut_even_if_the_full_ones_log_is_the_longest`,
`disks::entries_that_are_borrowed_from_a_full_node_replace_those_that_were_never_committed`, and `borrowing::` in the recovery model.
