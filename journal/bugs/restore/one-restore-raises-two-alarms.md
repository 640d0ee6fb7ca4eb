# One restore raised `cluster_restored` again after `task recover`

Found by a model tester, by reading, before 0.7.0. It was shown on the rule alone, and not on real processes.

**Cause.** After 32 elections between two exchanges, a partner remembers two beats. A copy may lack both, and only one could be given up.

**Fix.** Giving up the later beat covers the earlier, at both operators. The partner had heard of both before the operator chose.
That costs nothing.

**Wrong guesses.** Dropping the earlier beat only as the partner moves on missed the case in which the later is itself an early one.

**Test.** `one_restore_raises_one_alarm_though_the_partner_remembers_two_lost_beats` tries every order of seven events. It found up to seven alarms.
