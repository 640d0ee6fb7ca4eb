# An overloaded Leader that is starved of CPU accepted nothing for minutes (open)

**Found by** a model-made run of `each_operator_sheds_three_times_its_capacity_and_stays_exact` on a machine at a load of 70 on 32
cores. The test gives three nodes an eighth of one core, which other programs then shared. Twice no upload was accepted for a
minute, and 734,000 tries of a report ended with no outcome. No total was wrong.

**Cause.** Not known. Perhaps each request's work outlasted its timeout, so that resent requests took all the CPU.

**No fix has been tried.**

**Test.** None yet. It was seen once.
