# A follower on a full pipe ignored SIGTERM

Found by a model tester, working on the clients.

**How it showed.** With a stalled reader, no signal but SIGKILL ended it.

**Cause.** The blocked write held the thread that listens for signals.

**Fix.** A task on another thread ends the process if a signal goes unheeded for 3 s. That covers standard error too.

**Cost.** Such an end is like a kill: the batch is printed again.

**Test.** `a_follower_ends_on_a_signal_although_its_pipe_is_full`.
