# A killed follower repeated a batch into a pipe (partly open)

Found by a model tester of an earlier release.

**How it showed.** A follower that was killed while or just after it wrote a batch into a pipe wrote that batch again.

**Cause.** Writing to a pipe and moving the position are two steps, and a pipe cannot be read back.

**A wrong guess.** This file once said that no fix is possible, since a restarted follower finds the same files whether it died
just before the write or just after it. But one system call can do both.

**Fix.** The batch is written with `sendfile`, whose offset lies in a shared mapping of the position's lock file. The kernel stores
it before the call returns, and so before a kill takes effect. A batch whose count is complete is not printed again. If the count
is lost, as in a power cut, or the output does not take `sendfile`, the batch is repeated as before. It is never skipped.

A reader on the same core that killed the follower as each line came got the first batch 40 times in 40 runs before the fix, and 40
batches once each after it.

**What is left, and why.** A batch that was cut off, because the pipe was full, is printed again whole. In JSON the first part is
no whole line, so no batch appears twice. In CSV some rows do. The count would allow going on from the next row. But the reader may
have died with the follower, or dropped a batch that it had only in part, and the writer cannot know: that total would then lack
rows for good. So drop repeats by `start` and `index`, or append to a file.

**Cost.** One more sync for each batch, one `unsafe` call, and the crate `memmap2`.

**Tests.** `a_follower_that_ends_just_after_a_batch_has_gone_into_a_pipe_goes_on_with_the_next`.
`a_follower_that_is_killed_repeats_nothing_into_a_pipe` is expected to fail.
