# A call that was under way outlived `key reset-admin`

Found by a model tester of an earlier release.

**How it showed.** A `key rotate` whose body was late took effect after the reset. A `task split` could too.

**Cause.** Those two were proposed without the caller's token, which was checked only on arrival.

**Fix.** A key rotation is now applied only under a token that control holds, like every other change. A split goes to a
lane, which knows no tokens, so the token is confirmed with control just before it is proposed.

**Cost.** One more read for a split. A split whose proposal is already on its way when the reset commits still applies: the
two groups have no common order.

**Test.** `a_key_rotation_that_is_under_way_does_not_outlive_a_reset`.
