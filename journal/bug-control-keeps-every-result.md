# Control's memory grows with every result (open)

**Found by** a model tester.

**How it showed.** 183 MB of results took 973 MB of memory, and were rewritten each idle minute.

**Cause.** Control keeps every result in memory for good, and writes them all in each checkpoint. On the way they were copied four times: to encode
the state, to encode those bytes, to encrypt them and to add a checksum. And the watermark's small entries made each timed checkpoint count as news.

**Fix, in part.** A state is encoded once, into a buffer of its measured size, and is encrypted and decrypted where it lies. The same results now peak at
about 400 MB, and an idle minute writes 1 MB. A state of over 16 MB is saved again only when its log has grown as large, or after a day, unless a checkpoint would free reports or
index files.

**A wrong guess.** The first rule asked whether the log was "clean", which is also false for a minute after any segment has filled. So control was
still rewritten once after each burst. Whether the log holds bodies is now kept apart.

**What remains.** Each result stays in memory once, and twice during a checkpoint. Moving results into a checkpoint's files was weighed. Those files are
not under the storage key, so a stolen disk and the collector's key would together give totals, and a query that reads the disk would make every
one of control's wait for a thread. Neither could be settled safely in the time. A task's closed buckets also keep one range for each gap between its batches, which is
less than control keeps for the batch itself. Dropping old ranges would turn "collected" into "expired" in the ledger.

**Cost.** A restart of such a group replays up to its state's size of log. What it has deleted stays in its encrypted checkpoint for up to a day, where it
was ten minutes. Each state is walked twice to be saved.

**Tests.** The case `control-growth`, and `compaction::a_large_state_is_not_saved_again_for_a_little_log_unless_that_holds_a_body`.
`results::control_does_not_grow_with_the_results_that_it_has_stored` is expected to fail.
