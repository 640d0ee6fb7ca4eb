# Two reports from the future held a sound hour

Found by a model tester, working on jobs. The Leader's clocks stepped a year ahead for 8 s, and two uploads that were
months ahead were taken. A sealed hour then stayed pending until it expired.

**Cause.** By the stepped time those reports were not early, so they were not held. The first made every other bucket
late, the second shared the late queue's run with sound reports, and a run waits whole for its latest report.

**Fix.** A report is queued with the others only if it is due by the earliest time that may be right. Any other gets a
queue of its own, which is due at once and waits again if the clocks return. No job is made of such a queue while the
Helper cannot test its date, since an open job cannot be taken apart.

**Not taken.** Holding every report until the earliest time has passed it would stop all counting for ten minutes after
each outage.

**Cost.** While the time is in doubt, late reports of different buckets share no run, so jobs may be smaller.

**Test.** `clock_faults::reports_from_the_future_that_a_step_lets_in_hold_no_others_back` in the simulator, with the
Helper up and down.
