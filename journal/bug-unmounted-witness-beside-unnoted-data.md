# An unmounted witness was made anew beside an empty `data_dir`, or one of 0.6.0

Found by a model, by reading [an earlier fix](bug-unmounted-witness-hides-old-disks.md).

**How it showed.** The node started with a blank witness on the mount point.

**Cause.** Only a note in `data_dir` said that the node had a witness.

**Fix.** The note is also in `keys_dir`. And replicas beside no witness at all count as a note, since 0.6.0 kept one. The way out is now
to make a blank witness, because there may be no note to delete.

**Cost.** That one command, on a new machine with a node's old keys, or when data from before 0.6.0 gets its first `witness_dir`.

**What remains.** With read-only keys, an empty `data_dir` and no witness, nothing that the node ever wrote is in reach. Its files are
those of its first start, so no rule can refuse one and allow the other. Likewise, 0.6.0's data beside a witness in read-only keys is
what a node has when it is first given a `witness_dir`. To refuse both would stop every such first start.

**Test.** `tests/cases/unmounted-witness-beside-unnoted-data`. It is expected to fail with `--empty --read-only-keys`.
