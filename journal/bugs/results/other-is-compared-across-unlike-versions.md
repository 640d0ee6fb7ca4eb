# Equal versions differed by -80%, since one listed another label

**Found by** a model tester, before 0.9.0. Both had 170 crashes in 1,500 reports, and the figure had no mark.

**Cause.** Slices were matched by their labels' names. One version's `other` held FR, and the other's did not.

**Fix.** A label that the versions have not listed alike is compared as part of `other`. If the question keeps that dimension apart, `other` gets no
change. Pieces match only if no other of their stratum overlaps them, since `other` may now have several slices.

**Test.** `a_label_that_one_version_sends_to_other_is_compared_as_part_of_that`.
