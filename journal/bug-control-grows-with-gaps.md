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

## Looked at again for 0.8.0

An archive of collected selected batches [was built, and taken out with another change](many-batches-at-once.md). For the gaps, a model weighed three ways by reading.

| Option | Why not yet |
|---|---|
| Drop the ranges before the expiry | Buckets expire after 90 days by default, so an hourly task keeps up to 1,080 gaps anyway. About twelve callers would have to ask the archive, among them those that keep a batch from being released twice. |
| Pack ranges as differences, at about 2 bytes each and not 16 | A lookup becomes a scan, so a ledger or a restore would take the square of the gaps. It would pass the test, whose gaps are regular, and still grow. |
| Share equal ranges among a node's groups | It would save about 19 of 20 copies, but nothing in checkpoints or messages, and adds a hash table to every seal. |

The cause is that every group holds, and is sent, each task's whole `Closed`. A gap costs a node 32 bytes in each of about 20 groups,
so 10,000 hourly tasks that are short every other hour would take 7 GB after 90 days. A group needs the ranges only of buckets that can
still get a report or hold one of its sums. Sending it changes, and not the whole set, would let it forget the rest.
