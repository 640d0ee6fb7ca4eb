# An outage could outlast `max_report_age` with no warning

Listed by a model, from the limits of release 0.6.0.

**How it showed.** Acknowledged reports were dropped a day after their age limit, and no alarm had named that time.

**Cause.** Nothing compared the waiting reports' buckets with the limit. A report that is old when it arrives has much
less time than the outage's length suggests.

**Fix.** Each minute, a lane's leader finds each task's oldest bucket among what has waited five minutes. Near the limit
it raises `reports_held`, with the time left. A new kind of alarm would have made the node's health unreadable to 0.6.0
during an upgrade.

**Cost.** One pass over a lane's runs each minute.

**Test.** `an_outage_that_nears_the_reports_age_limit_raises_an_alarm_while_they_can_still_count`, in the simulator.
