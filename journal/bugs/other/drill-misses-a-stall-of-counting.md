# A drill once passed through a stall of counting

**Found by** a model-made run of the checks on a busy machine. `a_drill_fails_when_counting_stalls_although_all_counts_in_the_end` paused the Helper for
24 s, and the drill, whose limit was 10 s, passed. It was seen once, and three more runs did not repeat it.

**Cause,** by reading. The drill took any report that left `pending` for progress. A Leader drops duplicates and rejects some reports without its Helper, and a busy one
makes more duplicates by hedging.

**Fix.** Only aggregated reports are progress. That is stricter, and the test is unchanged.

**Cost.** A drill of over a minute whose reports are all invalid now fails.
