# A task stays paused after a repair, if every inquiry gets 5xx

**Found by** a model tester, who tried to break [the fix for a lost inquiry](../keys/stripped-headers-hide-a-wrong-key.md), which caused it. No release had it.

**How it shows.** A Helper of 0.4.0 behind haproxy, which stripped headers and answered unknown paths with 503, had a wrong minimum under DAP-18. The task paused, and stayed so after the Helper's repair.
Nothing was lost, and with 404 for those paths it went on.

**Cause.** Once a difference has been found, a test fails if its inquiry meets an outage. Control records that there is a difference, but not that only an inquiry showed it.

**Why the fix stays.** Without it, one 502 got acknowledged reports rejected, which is worse than a wait. To record which kind of difference it was would mend both, and was not tried.

**Test.** `a_repair_ends_another_pause_though_every_inquiry_gets_503` in the simulator, which is expected to fail.
