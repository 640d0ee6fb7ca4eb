# A recorder's reserve held no period

**Found by** a model tester, in release 0.8.0.

**How it showed.** With 60 metrics, every tick on a full disk failed.

**Cause.** The reserve was twice the present file, which is tiny just after a ping. But each period holds the whole public file, in two copies.

**Fix.** The reserve always has room for an open and a queued period of the app's task. Storing the file once would be smaller, but release 0.8.0 could then not share the folder.

**Test.** The case of this name.
