# `--everywhere` did nothing, and reported success

**Found by** a model tester, before release 0.9.0.

**How it showed.** After `--only --overlap 0s`, the same rotation with `--everywhere` said that older tokens had ended. The old one still
collected another task.

**Cause.** The command learns the old token from the task that it is given, which had forgotten it.

**Fix.** It refuses if that task has only the new token while others of the collector have another, and names one of those. After any
run it also says if a task keeps another token. Rotating them all would take tasks from other collectors.

**Test.** `rotation-and-a-second-collector second`.
