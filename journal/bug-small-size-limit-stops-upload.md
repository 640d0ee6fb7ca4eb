# `upload` does not get past a proxy's limit below 512 KB (open)

**Found by** a model, from reading the code while fixing [uploads on a slow uplink](bug-upload-on-a-slow-uplink.md). It
has not been reproduced.

**How it would show.** A proxy answers 413 to requests of less than 512 KB, and `upload` fails.

**Cause.** It does not try smaller chunks.

**No fix was tried.**

**Test.** None yet.
