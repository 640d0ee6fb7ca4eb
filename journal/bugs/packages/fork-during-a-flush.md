# A fork during a flush left the outbox busy

**Found by** a model tester, on 0.6.0. A Python worker that was forked while a thread flushed blocked every later flush.

**Cause.** The worker inherited the client's locked keys, and hung with the turn. It also inherited the turn's `flock`, and kept
it if its parent was killed.

**Fix.** A forked Python process makes its own client and connections. The turn is a lock of `fcntl`, which no fork inherits. The
queue's own lock stays an `flock`, since 0.6.0 may share the folder.

**Cost.** A flush of 0.6.0 can overlap with a newer one. That repeats work, and counts nothing twice.

**Test.** `tests/cases/packages/fork-during-a-flush`.
