# A bad sector stopped a recorder for good

**Found by** a model tester, in release 0.8.0.

**How it showed.** With one block giving EIO, every start failed, although the state has a second copy. On btrfs any damage does that.

**Cause.** The file was read in one call, and nothing could replace it without reading it.

**Fix.** After EIO it is read block by block, twice if need be, with zeros for what still fails. Outboxes share this.

**Test.** The case of this name.
