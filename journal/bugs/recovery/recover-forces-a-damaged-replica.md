# `recover` on a damaged survivor deleted the sound one

**Found by** a model tester, working on disks.

**How it showed.** One bit had flipped in a shard's index on one survivor. `recover` there succeeded, the other survivor's replica was deleted at
once, and the forced one then failed to send its snapshot. The shard was gone for good.

**Cause.** Only the ends of the logs were compared.

**Fix.** If any other node has a replica, `recover` first reads every entry and checkpoint of its own, and refuses a damaged one. The last copy
can still be forced, whatever its state.

**Cost.** The command reads the whole replica, backlog included.

**Test.** `hosts::survivors::a_replica_with_a_damaged_file_does_not_take_the_place_of_a_sound_one`.
