# An outbox's reserve held no room on a disk that compresses

**Found by** a model tester, in 0.7.0. On a full btrfs disk with `compress=zstd`, no flush worked.

**Cause.** The reserve was one repeated byte.

**Fix.** It is random, and one that 0.7.0 began is written again. `fallocate` was not used, since ZFS holds no room for it and not every system has it.

**Tests.** `outbox-reserve-holds-no-room`, and `the_reserve_cannot_be_compressed_even_if_0_7_0_began_it`.
