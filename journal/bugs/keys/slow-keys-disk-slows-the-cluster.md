# One node's slow `keys_dir` slowed the whole cluster

**Found by** a model tester, and by a model in review. [The fix for copies of running nodes](../recovery/old-disks-after-a-reboot.md) caused it.

**How it showed.** One node's `keys_dir` froze for 4.5 s at a time. At 3,000 reports a second, aggregation fell behind and `collect` took 40 to 54 s, while `status` was healthy.
With syncs of 0.4 s on every node, the median upload took 3.3 s.

**Cause.** A leader waited up to 5 s for its witness before each answer, and no node steps aside for that disk.

**Fix.** A leader waits only while its log and its witness each sync within two ticks, and then for at most five. Otherwise it witnesses the entry after its answer. That `collect` now takes
4 to 5 s, and that median is 7 ms. Stepping aside was weighed, but would not help where all three nodes' keys are on slow storage.

**Cost.** While a disk is that slow, copies of every disk that lack only what the witness has yet to record pass for current after a crash. Nothing says that the disk is slow.

**A lead that came to nothing.** A frozen `keys_dir` was thought to hold up SIGTERM. On a frozen ext4, the node handed over, closed its ports and exited in the usual 10.3 s. But the kernel
keeps a process until its last write returns, so it was gone only after the thaw.

**Test.** `witness::a_witness_that_hangs_holds_up_no_run_of_proposals` in `multiraft`'s `hosts`, which fails with a longer wait.
