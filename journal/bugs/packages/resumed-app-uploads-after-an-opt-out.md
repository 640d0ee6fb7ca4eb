# A suspended app uploads its ping after an opt-out
**Found by** a model that tested the Recorder. It is open.

**How it showed.** An app was stopped while its request waited for `100 Continue`, and another process opted out. When it was resumed, the ping left and counted.

**Cause.** The switch is watched beside the upload, and no send waits for a fresh look at it.

**Fix.** None was tried. The body should leave only after a look that began since the process last stood still.

**Test.** The case of this name is expected to fail.
