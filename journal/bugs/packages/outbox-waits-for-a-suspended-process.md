# An outbox waits for ever for a suspended process

**Found by** the model that fixed [the same in a Recorder](ctrl-c-cannot-end-a-recorders-save.md), by reading. It is open.

**How it showed.** While a process was stopped with the folder's lock, every other's `record` and `flush` hung.

**Cause.** They take the lock with a call that has no end.

**A fix that was undone.** They tried the lock each millisecond, as a Recorder does, and failed with `WouldBlock` after 30 s. A model tester found that a busy thread then takes
the lock back before any other looks. With syncs of 200 ms and 8 threads, 4 calls failed although nobody was suspended, where the longest wait had been 7.6 s. That takes only
plain use, and so is worse.

**Not chosen.** Starting the 30 s again when the queue changes ends the errors, but not the starving. A fair mutex serves only one process's threads. A second lock as a turnstile lets a
suspended waiter stop everybody. A thread that blocks in the caller's place is fair, but cannot be called back, so each failed call would leave one behind. One such thread for each
folder, which later calls take over, is left to try.

**Tests.** `an_outbox_gives_up_on_a_suspended_holder_as_soon_as_a_recorder_does` is expected to fail. `a_record_and_a_flush_wait_in_the_kernels_line` fails with polling.
