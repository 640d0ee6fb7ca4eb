# A relative `--from` moved the start at every run until the Leader had answered

**Found by** a model tester, before 0.9.0. Nine runs with `--from "5s ago" --lag 20s` exited with 0 and collected nothing. An outage at the first run lost a bucket.

**Cause.** The options correct an unanswered start. Only `--last` was known to move with the clock.

**Fix.** A relative `--from` or `--at` only moves such a start back. A fixed time still moves it either way.

**Test.** `a_time_that_moves_with_the_clock_only_moves_an_unanswered_start_back`.
