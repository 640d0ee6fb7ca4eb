# A repair of `time_precision` misdated the lost buckets

**Found by.** A model that tested the operator's tools after 0.8.0.

**How it showed.** A restored Helper imported a task with a mistyped precision, and repaired it. An earlier bucket with 100 counted reports was never
called lost, and its collector got `batchInvalid`.

**Cause.** The task kept its lost buckets as numbers of the old precision.

**Fix.** None yet.

**Test.** `tests/cases/restore/repair-misdates-lost-buckets`.
