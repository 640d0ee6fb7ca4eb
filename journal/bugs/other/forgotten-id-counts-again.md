# Open: a forgotten ID counts again under another time

**Found by** a model, among the limits of release 0.6.0.

**Why it is open.** No fix was built. Keeping every ID until it expires only moves the edge: after that it counts again under
a new time, and no bounded store can refuse it. By the sizing guide's 29 bytes of disk and 2.4 of memory for an ID, eight
days at 10,000 reports a second would take 200 GB and 17 GB on each of three nodes. That is calculated, not measured. Only
the report's own client can seal it under another time, and a new ID would count just the same. See [the fix within that
limit](id-counts-in-two-hours.md).

**Test.** `an_id_counts_once_however_many_are_collected_after_it`, expected to fail.
