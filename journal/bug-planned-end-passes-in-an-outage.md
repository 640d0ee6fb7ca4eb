# A planned end that passes in an outage takes effect late

Found by a model tester, working on this round's fixes. A task was ended with `--after 100s`, and the Leader was down for
150 s. Uploads were acknowledged for minutes after it came back. They counted, so nothing was lost.

**Cause.** A node that starts far from the watermark cannot tell an outage from a step of its clocks. Until it believes the
time, it refuses only what every time that may be right refuses.

**This is open.** Refusing once the Helper's time has passed the end too would refuse valid uploads for good whenever both
operators' clocks step together. `task end` without `--after` takes effect whatever the time.

**Test.** `ending::a_planned_end_that_passed_in_an_outage_refuses_uploads` in the simulator is expected to fail.
