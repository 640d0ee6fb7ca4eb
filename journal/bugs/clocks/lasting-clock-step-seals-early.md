# A step of the Leader's clocks that lasted ten minutes released a running bucket

Found by a model tester in an earlier round. Two of the Leader's three clocks were 26 hours ahead for eleven minutes.
The present day was sealed and released, and its later uploads were refused.

**Cause.** A step was believed once it had lasted ten minutes, although the Helper's clock said otherwise.

**Fix.** A Leader believes a step forward only when it has lasted ten minutes and a Helper's time is no more than a
minute behind it. Until then nothing is sealed, given up, refused as too old or expired by the step. The watermark does
not follow it either, so a node that restarts doubts it too. A Leader with no task, and a Helper, have nobody to ask,
and go by the ten minutes.

**Cost.** A stop of over two minutes looks like a step. If no Helper answers after it, expiry stays behind by the length
of the stop until one does.

**Test.** `clock_faults::a_lasting_step_closes_and_expires_nothing_while_the_helpers_clock_does_not_agree` in the
simulator. It replaces a test that pinned the fault.
