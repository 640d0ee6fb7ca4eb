# Damage that nothing read stopped a group when another disk was replaced

**Found by** a model tester.

**How it showed.** A bit flipped in a file of report IDs, or in a backlog's segment, and `status` stayed healthy. Once
another node lost its disk, the damaged replica stopped as it filled the new one, and the group had no majority.

**Cause.** Those files were checked only when they were read.

**Fix.** Each replica scrubs its newest checkpoint, its snapshot and its log, 10 s after it opens and then every 12 to
24 hours.

**Cost.** Each scrub reads all of a replica's data, the checkpoints on a thread of low priority and the log at up to 20
MB/s. Its effect on throughput was not measured. Damage can still lie unseen between two scrubs. Two replicas that are
damaged at once now stop their group, even if nothing would have read those bytes.

**Test.** `unseen-damage-stops-a-rebuild`, also with `--backlog`.
