# A follower that started inside a long batch searched for hours

**Found by** a model tester, in plain use.

**How it showed.** A day of one-minute buckets was collected as one batch, and a follower was started inside it. It printed nothing for three minutes, and by
calculation would have made two million requests.

**Cause.** DAP tells no batch's edges, so the follower tried every pair of a start and an end.

**Fix.** It walks forward a bucket at a time, until one is in no longer batch. Closed batches follow one another up to there, so it then walks back, and
tries each start once. The requests grow with the number of buckets, and not with its square. A header with the batch's edges would have helped only with
a splitsum Leader.

**Cost.** If the last of those batches ends within `--lag`, the ones before it are printed only when that has passed.

**Test.** `following::a_follower_that_starts_inside_a_long_batch_does_not_try_every_interval`.
