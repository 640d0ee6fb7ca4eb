# A batch that had expired kept its jobs' places

Found by a model, with the simulator's random faults.

**How it showed.** With nothing pending, collectors were told without end that reports were still being verified.

**Cause.** Control takes back no place in the filling batch on a tally of another batch. Once the filling batch had ended,
every tally was of another.

**Fix.** From format 7, a batch that has ended does not count as filling there.

**Cost.** None.

**Test.** `a_job_that_expires_with_its_batch_keeps_no_place` in the simulator.
