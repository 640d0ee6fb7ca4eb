# A follower skipped closed batches that it could have printed

Found by a model tester, working on the clients.

**How it showed.** A follower that started inside a joined batch skipped all four joined batches after it. With `--lag`, it
skipped a batch that began at its very position.

**Cause.** Having found one bucket inside a batch, it took every later overlap for the same batch. And it searched for a
batch's end only as far as the lag allowed.

**Fix.** It tries every interval from its position on, ordered by end, and waits for buckets to fall due. The first that
overlaps nothing proves that no batch lies before it. Only then are buckets skipped.

**What did not work, or was turned down.** Searching to the present from each bucket is quadratic in the whole history. A
header with the batch's edges would still need the search for other Leaders.

**Cost.** The search takes a number of requests that is quadratic in the buckets up to the end of the next whole batch: 300
for a day of hours. Skipped buckets are named only when it has ended.

**Test.** `a_follower_that_starts_inside_a_batch_prints_the_joined_ones_after_it` and
`a_follower_waits_for_a_closed_batch_whose_end_is_within_its_lag`.
