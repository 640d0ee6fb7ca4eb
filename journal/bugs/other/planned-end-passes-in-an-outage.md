# A planned end that passed in an outage took effect late

Found by a model tester, working on this round's fixes. A task was ended with `--after 100s`, and the Leader was down for
150 s. Uploads were acknowledged for minutes after it came back. They counted, so nothing was lost.

**Cause.** A node that starts far from the watermark cannot tell an outage from a step of its clocks. Until it believed the
time, it admitted whatever some time that may be right admits.

**Fix.** While the end has passed by cluster time but not by the earliest time that may be right, an upload gets 503, which
is right in either case. The node asks the Helper for its time meanwhile, and admits uploads again if that is before the end.

**Turned down.** Refusing once the Helper's time has passed the end too. That would refuse valid uploads for good whenever
both operators' clocks step together.

**Cost.** After such an outage, uploads get 503 for ten minutes before they are refused. If the Leader's clocks step past a
planned end, they get 503 until the Helper has given its time. With a Helper whose clock is behind, the end can still come
late after an outage, by at most that clock's error.

**Test.** `a_planned_end_that_passed_in_an_outage_refuses_uploads` and
`a_step_past_a_planned_end_refuses_nothing_and_defers_uploads_only_while_no_helper_answers` in the simulator.
