# A Helper's repair forgot a hand-over

**Found by.** A model that tested the operator's tools after 0.8.0.

**How it showed.** A task that had counted nothing was handed over, and then its `expire_after` was repaired. After the edge no Leader took uploads,
and a second hand-over waited for a Leader that did not exist.

**Cause.** Such a repair gives the task a new key, and left its ownerships under the old one. The successor in its record stayed, and was read
as a move of format 7.

**Fix.** From format 9 on, the ownerships, the Leaders' restores and the time at which the task was added go to the new key. An edge is
rounded up to the new time precision.

**Test.** `tests/cases/moves/repair-forgets-a-hand-over`, and
`a_repair_keeps_a_hand_over_and_puts_its_edge_between_the_new_buckets`.
