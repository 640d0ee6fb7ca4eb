# Open: `task link` once failed its check with 503 after two restores

**Found by** a model tester, once. A task had moved, and both its earlier Leader and its Helper had been restored. No log was kept.

**Tried.** Four runs on real processes, with backups from before and after the move, and with either cluster restored first. Each ran `task link` eight times
in the next half minute, five of them with a rotated token. All 32 checks passed.

**By reading,** a Helper answers 503 on purpose until it has dated its own restore, and while its Leader's restore is dated later than its own clocks show.
Both end by themselves on right clocks. The link is stored before the check, so nothing is lost. Whether either was the cause is not known.
