# A withdrawal's hold needed room on the disk

**Found by** a model-made run of the checks, just after the [hold](../tasks/admin-calls-race.md) was added. No release has it.

**Cause.** The new command stated no purpose, so a lane took it only above its reserve, like an upload. By reading, `task withdraw` would have failed on a nearly full Leader.

**Fix.** It is a decision, which a lane takes however full it is.

**Test.** `every_command_that_a_lane_or_a_shard_knows_states_its_purpose`, which failed.
