# After half an hour on old copies, the newest disks pass for old
**Found by** a model that tried to break [signed epochs](../../decisions/signed-epochs.md), before their release.

**How it showed.** Old copies ran for 40 minutes, stopped by their alarm. The newest disks were put back as it advised, and raised the same alarm. Their
whole hour was then marked as incomplete. 0.8.0 passes.

**Cause.** Each minute now begins an epoch, and only 32 are sent. The copy then drops the lost beat's place, so its partner moves on to the copy's beats.

**Fix.** A cluster tells a partner that has exposed it no epoch at all, until its operator has gone on. That partner's tasks are stopped meanwhile, so there is
nothing to remember. The first idea was to have the partner keep the lost beat, but a partner of 0.8.0 would not.

A copy that has run for half an hour before it is exposed is still remembered. It may have taken uploads, which the newest disks do lack.

**Tests.** The case of this name, `the_newest_disks_are_sound_however_long_an_exposed_copy_has_run`, and the simulator's `…_newest_disks_lose_nothing_by_old_ones`.
