# `upload` gets nothing through below about 150 kbit/s (open)

Found by a model tester, checking the fixes of this release.

**How it showed.** At 128 kbit/s, each run of 600 lines ended in 408 with none stored.

**Cause.** A bulk request is always 512 KB, and a node allows any body 30 s. Only the client's own timeout grows.

**Fix.** None yet: it was found too late for this release. Halving a request after a timeout or a 408 should do it.
Meanwhile, send 100 lines at a time with `--lines`.

**Cost.** None.

**Test.** The case `upload-at-128-kbit`, which is expected to fail.
