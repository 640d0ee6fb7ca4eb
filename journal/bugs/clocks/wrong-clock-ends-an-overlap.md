# One wrong clock refused every token that was in its overlap

Found by a model tester, working on this round's fixes. With one of a Helper's voters down and another's clock 30 days
ahead, the Leader's old token got 503, and nothing was counted.

**Cause.** A token was in doubt if it had lapsed by the latest time that may be right, and one disputed clock sets that
without limit.

**Fix.** While two clocks disagree without a third, a token is judged by cluster time alone.

**Cost.** After a long stop, with a voter down and a clock behind, a Helper may honour an old token until the dispute
ends.

**Test.** `tokens::one_clock_that_is_ahead_with_one_voter_down_ends_no_overlap` in the simulator.
