# After half an hour on old copies, the newest disks pass for old
**Found by** a model that tried to break [signed epochs](../../decisions/signed-epochs.md), before their release. It is open.

**How it showed.** Old copies ran for 40 minutes, stopped by their alarm. The newest disks were put back as it advised, and raised the same alarm. Their
whole hour was then marked as incomplete. 0.8.0 passes.

**Cause.** Each minute now begins an epoch, and only 32 are sent. The copy then drops the lost beat's place, so its partner moves on to the copy's beats.

**Fix.** None was tried. The partner should keep a beat that it has once seen lost until the cluster gives it up.

**Test.** The case of this name is expected to fail.
