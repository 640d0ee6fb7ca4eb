# A daemon kept its parent's lock on the queue

**Found by** a model tester, before 0.7.0. A program forked and exited while a thread was in `record`. Every later `record`
hung, and Ctrl-C did not end it.

**Cause.** The child inherited the `flock`, which only the parent's thread would have released. The wait went on after a
signal, without running Python's handlers.

**Fix.** A handler of `pthread_atfork` closes the child's copies. Python's `record` runs its handlers when a signal
interrupts the wait.

**What did not work.** A lock of `fcntl`, as flushes have, was ruled out. It does not exclude an `flock`, so a worker of
0.6.0 that shared the folder could lose a value.

**Cost.** The client has two `unsafe` calls.

**Test.** `tests/cases/packages/daemon-keeps-the-queue-locked`, also with `--ctrl-c`.
