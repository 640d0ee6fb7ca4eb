# An outbox waited for ever for a suspended process

**Found by** the model that fixed [the same in a Recorder](ctrl-c-cannot-end-a-recorders-save.md), by reading.

**How it showed.** While a process was stopped with the folder's lock, every other's `record` and `flush` hung.

**Cause.** They took the lock with a call that has no end.

**Fix.** They try it each millisecond, as a Recorder does, and fail with `WouldBlock` after 30 s. A Recorder's 5 s would fail calls that only take turns on a slow disk.

**Cost.** A call that finds the lock taken may get it a millisecond later than before, or miss a turn. Ctrl-C takes up to 50 ms.

**Test.** `a_record_and_a_flush_fail_and_change_nothing_while_another_keeps_the_lock`.
