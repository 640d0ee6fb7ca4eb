# A killed follower repeated a batch into a pipe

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

**A third fix.** This file also said that a socket cannot be given room. It can: the follower now enlarges its send buffer, and waits until it is writable, for a batch of up to 64 KB.
That matters for TCP. A Unix socket was seen to take that much at once in any case.

**A fourth fix.** A model tester saw a batch of 46 KB repeat into a TCP socket with buffers of 4 KB at both ends. A small window makes segments short, and the kernel charges the buffer for each one's bookkeeping,
so the free third was not enough. The follower now waits while the buffer is small, and then enlarges it by five times the batch. Unless its buffer is large, such a socket so holds only one or two unread batches.

**What is left, and why no fix is possible.** The kernel puts a longer batch into a socket in several steps, and a kill takes effect between them. A terminal takes a few kilobytes at a time, and a
pipe no more than the system's limit, which by default holds any batch. So there a batch can be cut off, and the next follower must either print it whole or go on from the cut. One reader has kept the start, and
another has dropped a batch that it had only in part. Both leave the same files behind, so either choice is wrong for one of them. The follower repeats, since a repeated row can be seen and dropped, and a missing one cannot.

**Cost.** One more sync for each batch, one `unsafe` call, and the crate `memmap2`. A reader that dies with the follower loses what
is in the pipe, which can now be one whole batch of over 64 KB.

**Tests.** `a_follower_that_ends_just_after_a_batch_has_gone_into_a_pipe_goes_on_with_the_next` and
`a_follower_that_is_killed_repeats_nothing_into_a_pipe`, and `a_follower_that_is_killed_repeats_no_batch_of_50_kb_into_a_small_socket`.
`a_follower_that_is_killed_repeats_nothing_into_a_socket` is expected to fail. Both of those use TCP, and have a twin for a Unix socket.
`a_socket_with_the_smallest_buffers_takes_each_text_at_once` is a unit test.

**Later.** The follower [keeps a record of its own](../../decisions/following-on-proof.md), which has each batch once. A pipe is promised no more than a copy, and the tests of pipes and sockets are gone.
