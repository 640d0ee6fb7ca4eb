# A bad sector stopped a recorder for good

**Found by** a model tester, in release 0.8.0.

**How it showed.** With one block giving EIO, every start failed, although the state has a second copy. On btrfs any damage does that.

**Cause.** The file was read in one call, and nothing could replace it without reading it.

**A fix that was undone.** After EIO the file was read block by block, twice if need be, with zeros for what still failed. But a bad block and an error
that passes look alike, and that [erased values](passing-read-error-erases-values.md). The error is reported again, and the bug is open. A fix that is left to
try: go on from the other copy only if that one reads whole, and keep the unread file.

**Test.** The case of this name is expected to fail.
