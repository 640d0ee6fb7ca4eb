# A test job that a proxy refuses is taken for an answer (open)

**Found by** a model, which looked elsewhere for [the fence's mistake](bug-fence-after-a-refused-test.md). It was seen in the simulator, and not tried on real processes.

**How it shows.** A proxy calls everything invalid. The Leader then stored a single, damaged copy of the Helper's share, and the batch never decrypted. A node without control also
went on acknowledging uploads after the Helper's end.

**Cause.** `runs_other_software` in `leader/collection/batch_driver.rs`, and `leader/peer/lone_watch.rs`, take any test that does not describe the task for an answer of other software.

**Not fixed** here, since it was found too late to be checked. Both should go by `Finding::is_of_other_software`. No test is kept yet.
