# One way back

**The problem.** Restores, recoveries and old disks each had their own list of consequences, and testers found five bugs in the gaps.

**The design.** Wherever control goes back, it calls `go_back` for each task. That skips batch numbers, puts the batch that was
filling in doubt, and closes what is lost. Old copies that control finds by itself, and those that a partner proves, share `notice_copy`. The
simulator's `rollbacks` crosses five causes with both roles, both batch modes and four lives of a task. Its first run failed in 11 of 68
stories. Two showed the refilled batch, two were the test's own fault, four a gap in a new fix, and three a bug that nobody had listed.

**The batch that was filling.**

| Option | After a recovery that lost nothing | After one that forgot the batch's end |
|---|---|---|
| Go on filling it, as before | Nothing is lost. | Later reports are rejected, up to its free places. |
| Send the rejected reports again | Nothing is lost. | The Helper may have used up their IDs. If the batch was only full, they are lost with it. |
| Give it up | Its reports are lost. | Only reports from before the recovery are lost. |
| **Compare it with the Helper first** | Nothing is lost. | The same as giving it up. |

Giving it up was built first, and ended the tester's case. But `a_recovery_of_control_that_forgets_nothing_loses_no_batch` then failed: it
had traded one loss for another. The comparison uses the inquiry that finds lost buckets, which 0.8.0 answers too. Control holds the batch's
free places as if it were a job, so no layout changes, and the jobs under way end before anything is compared.

**Not done.** A Helper does not tell its Leader of a recovered shard or of old disks. If it has lost reports of the batch that is filling,
those that fill it later are lost with it, and the collector is told.

**An emptied batch** is dissolved by its driver, and not by `go_back`: only the lanes know whether the reports that waited will fill it again.
