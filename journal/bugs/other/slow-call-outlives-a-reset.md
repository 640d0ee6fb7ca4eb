# A call that was under way outlived `key reset-admin`

Found by a model tester of an earlier release.

**How it showed.** A `key rotate` whose body was late took effect after the reset. A `task split` could too.

**Cause.** Those two were proposed without the caller's token, which was checked only on arrival.

**Fix.** A key rotation is now applied only under a token that control holds, like every other change. A split goes to a
lane, which knows no tokens, so the token is confirmed with control just before it is proposed.

That left a proposal that was already on its way. From format 5, deleting an admin token moves every task's revision on,
a split names the revision under which its token was confirmed, and a lane refuses it once it has heard of a later one.
The reset tells the lanes before it returns.

**Turned down.** Having the reset wait for every lane. A lane that is down would then keep a stolen token in force. A lane
that does not answer in 2 s hears of the reset when it is back, about as soon as it could apply the split.

**Cost.** One more read for a split, which is sent again if the task's buckets change meanwhile. One entry in each lane
for a reset.

**Test.** `a_key_rotation_that_is_under_way_does_not_outlive_a_reset` on real processes, and
`a_split_that_was_ordered_before_a_reset_does_not_apply_after_it` on the state machines.
