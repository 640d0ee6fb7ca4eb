# Behind a proxy that strips headers, a mistyped verify key costs reports

**Found by** a model tester of the path to the Helper.

**How it shows.** Two splitsum operators import a task, and the Leader's verify key is mistyped. `task check` exits 0, 120 of 120 acknowledged reports are rejected, and
`task repair` is then refused. It happens under both drafts.

**Cause.** Without the headers, both other signs of a splitsum Helper need the verify key: the greeting and an inquiry's MAC. So the Leader takes the Helper for other software.

**Fix.** The Helper already refused such an inquiry in words of its own. The Leader now takes those for a difference in the verify key, unless a greeting, a receipt or a
description says more. The task pauses, and can be repaired.

**A hole in that fix.** A model tester gave one inquiry a 502. The test then passed as one of other software, and 60 reports were rejected. Once a test has found a difference in
an unused task, a later one now fails if its inquiry meets an outage. `and_an_inquiry_that_then_gets_502_does_not_end_that_pause` pins it. That does not hold before the first
finding or after a repair of the Leader, since other software's proxy may answer every unknown path with 5xx. Such a Helper does now wait for good if it once differed.

**What is left.** That refusal does not arrive if the proxy also blocks inquiries or replaces error pages, or if either cluster is at format 4. A greeting under the
Leader's token would get through, but one under both secrets does not fit a report's ID, and a gateway that replaces the token would hide it.

**Cost.** If such a proxy damages an inquiry before the Helper is known to vouch, a sound task can pause until the next test, five seconds later.

**Tests.** `tests/cases/keys/stripped-headers-hide-a-wrong-key`, and `so_does_a_wrong_verify_key` in the simulator.
`so_does_a_wrong_verify_key_if_the_proxy_blocks_inquiries_too` is expected to fail.

**Later.** The Leader [is told what its Helper runs](../../decisions/be-told-by-the-partner.md). `a_wrong_verify_key_costs_no_report_whatever_a_proxy_strips_or_blocks` pins the rest.
