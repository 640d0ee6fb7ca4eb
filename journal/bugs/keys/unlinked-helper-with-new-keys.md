# Partly open: an upload is taken for a Helper that has moved without its key

Found by a model, which put back what a loosened test had once demanded.

**How it showed.** The Helper moves to a new cluster with keys of its own, while the Leader's link to it is broken. The
Leader acknowledges a report for the old key. That stays pending, and its batch had no result 30 s later. The case had been
changed so that both Helpers had one key.

**Cause.** The Leader cannot tell such a move from an outage, in which it must go on taking uploads.

**Fix.** An earlier one guessed at a move, refused uploads in ordinary outages, and was removed. No other has been tried.

**Test.** `moved-task-loses-cached-keys --helper --unlinked --own-key`, expected to fail.

**Later.** The Leader [asks at the public URL](../moves/moved-helper-loses-cached-keys.md), and that run passes. `--helper --untrusted --dap9 --own-key` is still expected to fail.
