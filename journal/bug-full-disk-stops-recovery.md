# One full disk and a power cut stopped two sound nodes

**Found by** a model tester, working on copies of disks.

**How it showed.** Something else had filled one node's disk to the last byte. After a power cut the other two served nothing.

**Cause.** A rebooted replica must hear from every member, and only an open replica answered. Opening copied entries out of the shared
log and rewrote `meta`.

**Fix.** Opening takes no space, and those writes come when the replica is about to take part. After a write has failed for lack of room,
the replica opens again, and only answers inquiries until there is some. A file of ballast to delete at the start was the other idea,
but whatever fills the disk would take that too.

**What remains.** If the full node's log is the longest, the others wait for it, since their disks may be the old ones. They cannot tell an entry
that only it ever had from one that they acknowledged and forgot. It cannot pass the entry on either, since only a leader sends entries, and to lead
it must store a vote and an entry. A second way to send entries, outside Raft, was judged a greater risk than this wait.

**Cost.** None.

**Test.** `disks::two_sound_nodes_recover_from_a_power_cut_beside_one_whose_disk_has_not_a_byte_free`.
`disks::two_sound_nodes_recover_from_a_power_cut_even_if_the_full_ones_log_is_the_longest` is expected to fail.
