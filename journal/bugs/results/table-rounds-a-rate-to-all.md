# The table rounded a rate to 100%

**Found by** a model tester, on 0.8.0. 8 crashes in 400,000 showed as "100.00 to 100.00%".

**Cause.** Every number had four digits.

**Fix.** An interval keeps two digits of its width, and its ends are rounded outward.

**Test.** `an_interval_is_rounded_outward_and_keeps_two_digits_of_its_width`.
