# A flood of repeats stalled counting on a slow index

**Found by** a model tester, checking [the fix for hung reads](../other/hung-reads-go-unnoticed.md).

**How it showed.** 16,000 uploads were repeated while each read of the index of report IDs took 1 ms. After 90 s not one repeat had been
told apart, and the hour could not be collected. 0.4.0 stalls too.

**Cause.** Each repeated ID takes a read, so one entry of claims took longer to apply than its proposer waits. The proposer sent the claims
again, the new entry made the same reads, and no answer ever came in time.

**Fix.** An index remembers the records that it has read in the last minute or two. The first entry is as slow as before, and the next is
answered from memory. Reading each page once for each entry was the other idea. It would have cured this case, whose index has 125 pages, and
no large one.

**Merges on a slow disk** hold no inserts back either. That was left alone: a merge that lags only leaves more filters to try, and holding
inserts back would itself stall counting.

**Cost.** By calculation, up to 20 MB for each replica of a shard, during a flood of repeats.

**Tests.** `lifecycle::a_call_that_is_repeated_reads_nothing_again_and_finds_nothing_that_was_forgotten`, and the case `repeats-on-a-slow-index`.
