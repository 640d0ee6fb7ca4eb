# Two followers on one position wrote each batch twice

Found by a model tester, working on the clients.

**How it showed.** Started twice, the manual's follower appended every batch twice.

**Cause.** Nothing locked the position.

**Fix.** A follower holds a lock on `FILE.lock`. A second waits 8 s, which covers a restart, and then fails.

**Cost.** One more file.

**Test.** `a_second_follower_on_one_position_is_refused`.
