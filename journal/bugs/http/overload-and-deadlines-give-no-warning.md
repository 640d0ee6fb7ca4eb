# Partly open: overload and deadlines give no warning

Listed by a model, from the limits of release 0.6.0.

**What remains.** Overloaded browsers are reset with no 503 (W5).

The deadline of an outage [now has an alarm](../upload/outage-gives-no-deadline.md).

**Fix.** None has been tried since that release.

**Test.** `tests/cases/http/overload-resets-browsers --all-answered` is expected to fail.
