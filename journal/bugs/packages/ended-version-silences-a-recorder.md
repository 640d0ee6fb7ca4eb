# A ping to an ended version silenced a recorder

**Found by** a model tester, in release 0.8.0.

**How it showed.** After one run on a clock 30 days ahead, the install sent nothing for 30 days.

**Cause.** An ended task objects to no date, so the ping left under the wrong one. It was refused, but its date bounded all later ones.

**Fix.** Only an accepted ping's date does that. One that is unconfirmed keeps pings out of its own bucket, and does not bind while it has yet to come.
That works with any Leader. An install that 0.8.0 has silenced stays so until its date, since its state does not say whether that ping was accepted.

**Test.** `a_ping_that_is_refused_under_a_date_far_ahead_holds_up_none_once_the_clock_is_right`.
