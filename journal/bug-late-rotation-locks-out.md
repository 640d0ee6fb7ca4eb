# A rotation that arrived late replaced the token of a later one

Found by a model tester, working on this round's fixes. A node paused while `key rotate-collector` was calling it. The
operator ran the command again, which succeeded through another node. The first node then resumed and applied the first
call, and one overlap later the collector was locked out.

**Cause.** Two fixes met. A rotation that is run again now draws a new token, so the first is in no file. And control
made whichever token arrived last the newest, so that a rotation could be undone on purpose.

**Fix.** The command reads the metadata's version before it makes its call, and names it. Control remembers the index of
each bearer's last rotation, and refuses a call that is older, unless its token is the newest already.

**Cost.** One more admin call for each rotation. It needs format 5. `key reset-admin` has no token with which to read
the version, so a late reset still wins, and is mended by running it again.

**Test.** `tokens::a_rotation_that_arrives_after_a_later_one_is_refused_and_the_later_one_can_be_repeated` in the
simulator.
