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

**A second fix.** A batch that was cut off, because the pipe was full, was still printed again whole. The follower now enlarges the
pipe, and waits until the whole batch fits, so one call writes all of it. It leaves no more unread than a usual pipe holds, or else
one batch.

**What is left, and why.** A socket or a terminal cannot be given room, nor can a pipe beyond the system's limit, which by default
holds any batch. There a batch that was cut off is printed again whole. The count would allow going on from the next row. But the
reader may have dropped a batch that it had only in part, and the writer cannot know: that total would then lack rows for good.

**Cost.** One more sync for each batch, one `unsafe` call, and the crate `memmap2`. A reader that dies with the follower loses what
is in the pipe, which can now be one whole batch of over 64 KB.

**Tests.** `a_follower_that_ends_just_after_a_batch_has_gone_into_a_pipe_goes_on_with_the_next` and
`a_follower_that_is_killed_repeats_nothing_into_a_pipe`. `a_follower_that_is_killed_repeats_nothing_into_a_socket` is expected to fail.
