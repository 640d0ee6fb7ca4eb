# A command that had succeeded crashed as it exited

**Seen.** Once, at a load average of 150, `splitsum join` printed its success and died of SIGSEGV. The kernel's log had the faulting
bytes in libc: a `lock cmpxchg` on a thread's descriptor, and then a read of the same descriptor, which was no longer mapped. That
is how `pthread_detach` begins. Once the exchange has marked the thread as detached, the thread may end and free its own stack,
which holds the descriptor.

**Cause, by reading.** `main` ended with Tokio's `shutdown_background`, which tells every worker to end and at once drops their
handles. So each was detached just as it ended. glibc keeps 40 MB of freed stacks, and 32 workers have 64 MB, so some are unmapped.

**Fix.** `shutdown_timeout` of 250 ms joins the threads, and detaches them only if one is still stuck by then, as on a hung disk.
Forgetting the runtime would end the race wholly, but a node's tasks would then not be dropped.

**The same mistake** was in a node's runtime, its threads for bulk work and its disk's pools. All now end in `multiraft::stop_threads`. A node whose disk hangs takes up to
a second longer to stop.

**Test.** The crash was not reproduced. `a_pool_that_is_dropped_joins_its_idle_threads` pins its cause, and fails with `shutdown_background`.
