# A slow Helper or a narrow link made the backlog grow without end

**Found by** model testers, working on jobs and on long histories.

**How it showed.** With replies that took 6 s, or after an outage of 30 s on a link of 20 Mbit/s, few reports were
counted although the link was full.

**Cause.** Each new job had 5 s, whatever earlier ones had taken, and was then sent to two more addresses. The window
doubled until every job was that slow.

**Fix.** The timeout is now four times the slowest recent answer (`limits/patience.rs`). The window grows slowly once
jobs take 8 s, and a failure halves what was in flight. With replies after 6 s, 436 jobs took 452 sends at 3,000 reports
a second. On the narrow link the backlog fell from 97,874 to 9,070 in 100 s.

**What did not work.** A window that follows the delay was dropped on paper: it cannot tell a queue from a Helper that
has simply become slow.

**Cost.** After slow answers, a Helper node that hangs holds its jobs for longer, up to 80 s.

**Test.** `once_a_slow_helper_has_answered_each_job_is_sent_only_once`, in
`crates/lab/tests/sim/foreign_helper/slowness.rs`. The window has since been [replaced](../../decisions/one-window-for-each-helper.md).
