# Open: backup in a step forward

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** The Helper's clocks all jump 30 days ahead for a few seconds, which also sets off its daily backup.
Later it is lost, and restored from that backup, on right clocks. Reports of the next hour must count.

**Cause.** `era.rs:28`, `exchange.rs:177`, `losses.rs:131,298,333`

**Fix.** None has been tried yet.

**Test.** `tests/cases/backup-in-a-step-forward`, expected to fail.
