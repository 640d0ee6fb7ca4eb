# A checkpoint loaded the state of the one before

**Found by** a model tester, working on copies of disks.

**How it showed.** One node's newest `state` file held the bytes of the checkpoint before, as after a write that a disk dropped.
The lane skipped the entries between the two, and an hour was released with 100 of 200 reports.

**Cause.** The file's checksum and cipher showed that it was some state of this node's. Nothing tied it to its manifest, or the
manifest to its folder and group.

**Fix.** The manifest holds the group and a CRC-64 of the state, and its index must be its folder's name. Binding the state's
cipher to the index was the other way. 0.4.0 could not have read that, and a failure to decrypt means a wrong key, which stops
the node.

A manifest from an older release is bound to its state at the first start. Harm from before then shows only if the other
checkpoint is still there, since no two states are encrypted alike.

If that checkpoint is gone, nothing on the node shows it, and [its partners are asked](../upgrade/harm-from-before-the-upgrade.md).

**Cost.** One checksum of each state that is written or loaded.

**Test.** `log::tests::mixtures` gives each checkpoint's files the contents of every earlier one's. It fails on 0.4.0's checkpoints.
