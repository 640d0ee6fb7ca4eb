# A slowly filling `batch_size` batch of long vectors stops for good at the Helper's new cap on sums

Found by a model tester, before 0.7.0. Its report:

**Kind:** hang from plain use, with no fault. New since 0.6.0. By reading, the waiting reports are later dropped (JB14) and the counted ones expire.
**Promise:** BS1, BS4; batch-size.md: "may need days ... a result for every 1,000 valid reports, whatever their timestamps". Reports should wait
only for *uncollected* batches, and here there is no batch to collect.
**How it showed:** histogram of 100,000, 1 m buckets, max_report_age 4 m, batch_size 136, one Helper shard, one report per bucket (time skipped
with `years.Clock`). At 120 counted, every job gets `503 the task has too many batches that have not been collected`. Batch 1, the only one, never fills.
**Cause:** `aggregator/src/helper/selected.rs:34-38` refuses even a begun batch once the home shard has 1.5 x `most_selected_sums()`.
`state/src/control/selection.rs` `most_sums_of_a_batch` assumes that a batch spans at most `max_report_age` + 5 min of buckets, but it can fill for up
to `expire_after`. The Leader has no such cap and never starts another batch. It takes about 190 MB of sums in a shard: by the formula, 240
hourly buckets for 100,000 entries with an age of 19 h, or 20 hours of 1 m buckets for 10,000 entries with an age of 1 h. More shards put it
off only if a bucket has fewer jobs than there are shards.
**How often:** 3 of 3. **Ruled out:** `--control` (same reports, pace and skips, eight to a bucket) passes.
0.6.0 passes the same case, with the trigger.

**Fix.** A begun batch has room for a sum in each bucket until it expires, up to `batch_size`. The cost is that a Leader can make a shard hold that many more sums, at once, by spreading them over begun batches.

**Test.** `tests/cases/batches/slow-sized-batch-never-fills`.
