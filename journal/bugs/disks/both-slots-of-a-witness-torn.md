# A kill and then a power cut could tear both slots of the witness

**Found** by a model, as a tester, by reading. It was then shown on the recording disk: after the power cut, the witness no longer had an entry that it had synced.

**Cause.** The two slots are written in turn, so that one is always whole. But a process could be killed between a write and its sync. The next one read that slot from memory, and wrote over the other.

**Fix.** A process syncs the file before its first write.

**Test.** `a_kill_in_one_write_and_a_power_cut_in_the_next_leave_a_whole_slot`.
