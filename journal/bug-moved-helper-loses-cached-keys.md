# Open: an upload for a key that is gone is acknowledged during a Helper's move

**Found by** a model tester, on release 0.6.0.

**How it shows.** A Helper moves without its keys, and the Leader cannot reach the new one yet. An upload for the old key is
acknowledged. It then holds up its batch, with `reports_held`, until `key abandon`.

**Cause.** Until it reaches the new Helper, the Leader cannot tell this from an outage, or from a move with the keys.

**Why it is open.** No change to the Leader alone can fix it. In `moved-task-loses-cached-keys --helper --unlinked`, the
Leader is given the same commands and meets the same failures, but the keys have moved, and that case demands that the upload
is taken. 0.5.0 guessed at a move, and so refused browsers' uploads in plain outages. What is left is a new command by which
an operator announces a move, after which uploads get 503 until the new Helper's keys have been reviewed. That has not been
built.

**Test.** `tests/cases/moved-helper-loses-cached-keys`, expected to fail.
