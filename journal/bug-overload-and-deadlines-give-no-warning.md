# Open: overload and deadlines give no warning

Listed by a model, from the limits of release 0.6.0.

**What remains.** Overloaded browsers are reset with no 503 (W5). An outage past `max_report_age` drops reports with no warning of the deadline.

**Outlook.** The second needs only an alarm.

**Fix.** None has been tried since that release.

**Test.** None is expected to fail yet.
