# One passing refusal by the Helper reached collectors as final

Found by a model tester, working on the design. A proxy damaged one request for the Helper's share. The Helper called
that interval invalid, a follower skipped the hour for good, and the Leader's next request got the share.

**Cause.** The Leader recorded the first refusal in control, and collectors could not tell it from the Leader's own
word.

**Fix.** A refusal is recorded once every answer for 10 s has been the same one. The reply that passes it on carries
`splitsum-stage: closed`, since the Leader goes on asking. Only `batchInvalid` for an interval that reaches back before
the task's start is passed on at once and unmarked, because the Leader knows that its first bucket can give nothing.

**Cost.** A collector hears of a true refusal 10 s later, and the Helper is asked about ten times meanwhile.

**Test.** `shares::a_passing_refusal_reaches_no_collector_and_a_lasting_one_is_marked_as_the_helpers` in the simulator.
