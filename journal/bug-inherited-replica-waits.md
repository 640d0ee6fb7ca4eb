# During an upgrade, one lost disk and one lagging node stopped a triple

**Found by** a model tester, working on [the comparison of inherited replicas](bug-harm-from-before-the-upgrade.md), which caused it.

**How it showed.** One node was upgraded. The second stayed off for over a minute, and the third lost its disk. With all three running again, nothing was served until `recover`.

**Cause.** The first node's replicas were not yet trusted, and so sent no snapshot. The second needed one before it could give a digest.

**Fix.** A leader is trusted once every other voter has said that it is empty or is behind the start of the leader's log. It then holds the only copy, and `recover` would
have kept the same data.

**What remains.** If the third voter is silent, the group waits for it, since it may show that the leader was harmed. `status` says so. Starting that node ends the wait, even with an
empty disk. Going on without it would trade a right answer for availability.

**Cost.** A leader that is not yet trusted makes one more call to each voter in each round.

**Tests.** `inherited::one_that_nobody_can_confirm_fills_no_other_until_the_missing_voter_turns_out_to_be_empty` in `multiraft`'s `hosts`.
`inherited::one_serves_beside_a_laggard_while_the_third_is_down` is expected to fail.
