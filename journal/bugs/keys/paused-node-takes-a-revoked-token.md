# A paused node took a revoked token

**Found by.** A model that tested release 0.6.0.

**How it showed.** A node went on after a pause, and answered a collector whose token had been revoked 20 seconds
before. A Helper's node likewise took a job under a Leader's revoked token.

**Cause.** A token that the cache knew was taken, however old the cache was.

**Fix.** A node reads control before it admits a collector or a Leader, unless its cache is at most three seconds old.
The first fix spared the Helper, so that jobs could go on without control. But one job under a stolen token spoils a
batch.

**Cost.** A node that cannot read control answers collectors and jobs with 503. Reports then wait at the Leader.

**Test.** `tests/cases/keys/paused-node-takes-revoked-token`, `paused-helper-takes-revoked-token` and
`paused-helper-takes-revoked-leader`.
