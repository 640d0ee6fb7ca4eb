# Duplicates made a rush look calm

Found by a model tester, working on clients. An upload was resumed during a steady rush, and 30,000 copies came again.
Five seconds later the hour was sealed, and 1,350 of the rush's reports were refused.

**Cause.** Growth was measured on aggregated and pending reports together. That sum falls as copies turn out to be
duplicates or are rejected, and the mark stayed at its peak.

**Fix.** Growth is measured on stored copies, which never fall.

**Cost.** Junk can hold a seal as valid reports can, up to the same limit.

**Test.** `waiting::copies_that_turn_out_to_be_duplicates_do_not_end_a_hold` in the simulator.
