# A bad sector stopped a recorder for good

**Found by** a model tester, in release 0.8.0.

**How it showed.** With one block giving EIO, every start failed, although the state has a second copy. On btrfs any damage does that.

**Cause.** The file was read in one call, and nothing could replace it without reading it.

**A fix that was undone.** After EIO the file was read block by block, twice if need be, with zeros for what still failed. But a bad block and an error
that passes look alike, and that [erased values](passing-read-error-erases-values.md).

**Fix.** A Recorder reads around the blocks that fail, and goes on only if the rest proves that they held nothing else: it has a copy of the state that passes its
checksum, and the ping that this names. The other block may also have held a pause and a round's mark, whose loss only brings a try forward or fixes a date.
So it does not matter whether the error would have passed.

**What is left.** A queued ping, a save beside the store and an outbox's values are stored once. If their block fails, every call gives the disk's error, since going on
would erase values that the next read may bring back.

**Tests.** The case of this name, and `a_store_that_was_read_in_part_serves_only_if_it_lacks_nothing`. The case is expected to fail with `--outbox`.
