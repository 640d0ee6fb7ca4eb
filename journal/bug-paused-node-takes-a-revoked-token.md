# A paused node gave a result to a revoked token

**Found by.** A model that tested release 0.6.0.

**How it showed.** A node went on after a pause, and answered a collector whose token had been revoked 20 seconds
before.

**Cause.** A token that the cache knew was taken, however old the cache was.

**Fix.** A Leader reads control before it admits a collector, unless its cache is at most three seconds old.

**Cost.** A node that cannot read control answers collectors with 503. A Helper still takes jobs on its cache, since
they must go on without control.

**Test.** `tests/cases/paused-node-takes-revoked-token`.
