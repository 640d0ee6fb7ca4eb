# A pod that could not join flooded the audit log

Found by a model tester, on release 0.6.0.

**How it showed.** A pod lost only its `keys` volume. It never joined, and added an entry to the administrator's audit
log each second.

**Cause.** Each try made a new invitation, whatever had made the last one fail.

**Fix.** A node keeps its invitation until the cluster calls it unknown, and each further one lasts twice as long, up to
about a day. The refusal names both ways out. The pod does not delete the data by itself, since the keys may only be
mounted wrongly.

**Test.** `tests/cases/deploy/keyless-pod-floods-the-audit`, which now also follows that advice.
