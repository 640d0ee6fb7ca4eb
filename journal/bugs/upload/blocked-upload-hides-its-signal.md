# A blocked upload hid its signal

**Found by.** A model tester, who tried to break the fix of `retry-beside-a-stopping-upload`.

**How it showed.** A piped `upload --json` whose output was unread got SIGTERM. The retry, 2 s later, exited with 0 as a
new upload, and 3,000 lines counted as 6,000.

**Cause.** The signal was saved by the upload's loop, which was blocked in a write.

**Fix.** The signal's handler itself appends a byte to the state's file, and the field for it is gone. So it no longer
matters what the upload is doing.

**Cost.** None was seen.

**Test.** `tests/cases/upload/blocked-upload-hides-its-signal`.
