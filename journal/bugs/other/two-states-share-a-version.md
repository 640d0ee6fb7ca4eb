# Two states of the metadata could share a version

**Found by.** A model that read release 0.6.0.

**How it showed.** By reading only. A node would take stale metadata for fresh.

**Cause.** A step of the watermark adds one to the version. After another change in the same bundle, that is the version
of the next entry.

**Fix.** The step always has an entry of its own.

**Cost.** None. A node of 0.6.0 that leads control can still bundle it.

**Test.** The simulator's `time::the_watermark_moves_in_an_entry_of_its_own_however_busy_control_is`.
