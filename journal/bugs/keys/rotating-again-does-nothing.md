# Rotating again with no overlap did nothing, and said that it had

Found by a model tester, working on tasks. A token leaked during its overlap. The same rotation with `--overlap 0s`
succeeded, and the token went on collecting. So it did after a rotation back to the first token.

**Cause.** To make a rotation safe to repeat, control ignored a token that it already had.

**Fix.** From format 5 the token becomes the newest whether or not it is known, and each older one ends at the earlier
of its two ends. That is still safe to repeat. Before the raise, such a command is refused.

**Cost.** None.

**Test.** `tokens::rotating_again_shortens_the_overlap` and `rotating_back_keeps_the_first_token_and_ends_the_second` in
the simulator.
