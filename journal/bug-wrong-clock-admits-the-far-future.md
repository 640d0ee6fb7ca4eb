# One wrong clock admitted reports from years ahead

Found by a model tester, working on this round's fixes. With a voter down and a clock ten years ahead, the Leader
acknowledged reports that were dated 3,000 days ahead. They stayed pending.

**Cause.** The fix for [a wrong clock after a stop](bug-wrong-clock-after-a-stop.md) let the later of two clocks count
without limit, and used the Helper's time only if it bore out that one.

**Fix.** If a Helper bears out the earlier clock, the later one counts for at most a day. It is not ruled out
altogether, since the Helper's time may lag too.

**Cost.** Until a Helper has answered, such reports are still admitted, and wait until their time.

**Test.** `clock::tests::a_helper_decides_between_two_clocks_that_disagree`.
