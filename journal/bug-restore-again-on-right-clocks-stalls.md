# Open: restore again on right clocks stalls

Found by a model tester, who tried to break a fix. Its report:

Kind: hang (acknowledged reports wait with no end). RES8 by another way. Tester break-restore, commit 6e94bcb1.

Promise: BK1, and backups.md: "A splitsum partner ignores a restore that is dated in its future... Restore again on right clocks."

A restore on clocks 100 to 150 s ahead is heard. A second restore on right clocks, before that date has come, passes for an earlier one.

Every job gets 503, also after both dates have passed. The Helper raises a false `cluster_restored`, and `task recover` does not end the stall.

Cause: `check_date` (aggregator/src/generations.rs:84) allows five minutes, while `is_news` (state/src/control/losses.rs) and

`has_lost` (timeline.rs) order restores by date. By reading, with any larger error the window is the five minutes before the first restore's date.

Repeated 2 of 2. The control passes.

--leader: 1 of 1, its control not run.

**Fix.** None has been tried yet.

**Test.** `tests/cases/restore-again-on-right-clocks-stalls`, expected to fail.
