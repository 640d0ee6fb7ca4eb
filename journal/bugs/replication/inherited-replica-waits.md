# During an upgrade, one lost disk and one lagging node stopped a triple

**Found by** a model tester, working on [the comparison of inherited replicas](../upgrade/harm-from-before-the-upgrade.md), which caused it.

**How it showed.** One node was upgraded. The second stayed off for over a minute, and the third lost its disk. With all three running again, nothing was served until `recover`.

**Cause.** The first node's replicas were not yet trusted, and so sent no snapshot. The second needed one before it could give a digest.

**Fix.** A leader is trusted once every other voter has said that it is empty or is behind the start of the leader's log. It then holds the only copy, and `recover` would
have kept the same data.

**What remains.** If the third voter is silent, the group waits for it, since it may show that the leader was harmed. `status` says so. Starting that node ends the wait, even with an
empty disk. Going on without it would trade a right answer for availability.

**Cost.** A leader that is not yet trusted makes one more call to each voter in each round.

**Tests.** `inherited::one_that_nobody_can_confirm_fills_no_other_until_the_missing_voter_turns_out_to_be_empty` in `multiraft`'s `hosts`.
`inherited::one_serves_beside_a_laggard_while_the_third_is_down` is expected to fail.

## Finer points, as of format 6

Harm from before that start may not show in a replica's own files. So a replica that such a release has written is
*inherited*: it votes and takes entries, but answers nothing, fills no other replica, and gives up the lead if it wins it.
It asks each other voter for a digest of its whole state as of one entry, and for its table of terms. That shows nothing of its
older checkpoints, so a replica that is sent one of those becomes inherited too.

| If | Then |
|---|---|
| Every other voter agrees, or one that is trusted does | It is trusted for good. |
| The rest are empty, or are behind the start of its log | The same, since they have nothing to compare. |
| A voter is down | The group waits for it, even with an empty disk, or for [the last resort](../../../docs/guides/recovery.md#the-last-resort). |
| Both others differ from it, and are trusted | It is damaged, and is rebuilt. |
| There is any other difference | The group serves nothing and deletes nothing, and `status` says so. |

A shard's digest reads all of its report IDs, once for each partner. Meanwhile `status` counts the replica as out of service.
