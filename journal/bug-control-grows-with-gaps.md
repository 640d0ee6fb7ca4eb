# Open: control's memory grows with gaps and selected batches

A known issue of release 0.6.0, listed by a model.

**How it showed.** 2,000 batches with a gap after each take control's state past 10 KB. Each selected batch's ID stays
too.

**Cause.** A task's `Closed` keeps a sealed and a collected range for each gap, for good.

**Fix.** None was built. A model read through two. Joining old ranges would call expired buckets collected, and lanes
and shards settle their ledgers by that. Dropping them would call collected buckets expired, and `results.rs`,
`overlap.rs` and `losses.rs` all take "not collected" as proof that nothing was released. Each would have to ask the
archive first, as would the nodes that judge by their cache. Neither helps the test, whose gaps are still open, so that
every lane must know them.

**Test.** `controls_state_does_not_grow_with_the_gaps_between_a_tasks_batches`, expected to fail.
