# `status` was healthy while the whole Helper was down

**Found by** a model tester, working on the status page.

**How it showed.** With no report waiting, nothing showed an outage, though new clients could not fetch the Helper's
keys.

**Cause.** Only a failed job raised `helper_unavailable`.

**Fix.** Control's leader already polls each Helper's keys. Ten seconds of failed polls now raise the alarm.

**Cost.** Other Helpers are polled every ten seconds, not every minute.

**Test.** `a_helper_that_is_down_raises_an_alarm_though_no_report_waits`, in
`crates/lab/tests/sim/foreign_helper/spans.rs`.
