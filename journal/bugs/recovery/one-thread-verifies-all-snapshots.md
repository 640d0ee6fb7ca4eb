# One slow snapshot held up every other

**Found by** a model tester, from reading the code.

**How it showed.** While one group's snapshot was being verified, which takes minutes for a large shard, no other group on that node could
send or install one. That included control and the lanes, which have nothing to verify.

**Cause.** [Verifying](damage-spreads-by-snapshot.md) had one thread for the whole node.

**Fix.** Each replica has its own, which exists only while it has work.

**Cost.** Several snapshots may be read from one disk at once.

**Test.** `disks::a_snapshot_that_takes_long_to_verify_holds_up_no_other_groups`.
