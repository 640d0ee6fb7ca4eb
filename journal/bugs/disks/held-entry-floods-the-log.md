# An entry that was held back was logged every 10 ms

Found by a model tester, who tried to break [the withdrawal's hold](../tasks/admin-calls-race.md). No release had it.

**How it showed.** With the command's node paused, so that the hold lasted its 8 s, one node's data grew by 524 MB, against 56 MB without a hold.

**Cause.** A lane turns an entry away only when it applies it, and the entry was offered again after the pause that follows any failure.

**Fix.** After being turned away, an entry pauses for a quarter of its age, from 10 to 500 ms.

**Cost.** An upload that meets a hold, or a lane that has not started, waits up to a quarter longer.

**Test.** `an_upload_waits_out_a_hold_and_one_that_nobody_ends_lapses` limits the offers to 100. Without the fix there were 768.
