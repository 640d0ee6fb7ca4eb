# After a run on a slow clock, `collect --all` started a new task in the far past

**Found by** a model tester. The fix of `pipeline-on-a-fast-clock-skips-hours` caused it, and no release had it.

**How it showed.** After one run that was 30 days behind, a new task crawled through those days' empty buckets.

**Cause.** The time of the last scan followed any step back.

**Fix.** It goes back no further than the kept scan before it, or two days if there is none.

**Cost.** If a folder's very first run is further ahead than that, new tasks start one bucket back until that time has come.

**Test.** `tests/cases/clocks/slow-clock-holds-a-new-task`.
