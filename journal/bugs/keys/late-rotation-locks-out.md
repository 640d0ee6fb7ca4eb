# A rotation that arrived late replaced the token of a later one

Found by a model tester, working on this round's fixes. A node paused while `key rotate-collector` was calling it. The
operator ran the command again, which succeeded through another node. The first node then resumed and applied the first
call, and one overlap later the collector was locked out.

**Cause.** Two fixes met. A rotation that is run again now draws a new token, so the first is in no file. And control
made whichever token arrived last the newest, so that a rotation could be undone on purpose.

**Fix.** The command reads the metadata's version before it makes its call, and names it. Control remembers the version of
each bearer's last rotation, and refuses a call that is older, unless its token is the newest already.

`key reset-admin` has no token with which to read the version. So its first call names version zero, and the refusal
gives the version for the second. If a rotation overtakes even that, a third call names none.

**Turned down.** Never insisting. A thief who kept rotating could then hold a reset off. So the third call can still
arrive late, but it is made only if the token changed between the first two.

**Cost.** One more admin call for each rotation, and for most resets. It needs format 5.

**Test.** `tokens::a_rotation_that_arrives_after_a_later_one_is_refused_and_the_later_one_can_be_repeated` in the
simulator, and `a_reset_that_arrives_late_undoes_no_later_reset_or_rotation` on real processes.
