# A repair of `time_precision` misdated the lost buckets

**Found by.** A model that tested the operator's tools after 0.8.0.

**How it showed.** A restored Helper imported a task with a mistyped precision, and repaired it. An earlier bucket with 100 counted reports was never
called lost, and its collector got `batchInvalid`.

**Cause.** The task kept its lost buckets as numbers of the old precision.

**Fix.** From format 9 on, a repair converts them, and rounds outward.

**Test.** `tests/cases/restore/repair-misdates-lost-buckets`, and
`a_repair_of_the_time_precision_keeps_the_times_that_are_lost`.
