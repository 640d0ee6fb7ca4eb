# An end at a half-upgraded Helper dropped reports

**Found by.** A model that tested release 0.6.0.

**How it showed.** `task end` at a Helper that was half upgraded from 0.5.0 had acknowledged reports rejected.

**Cause.** 0.5.0 lacks the agreement on an end that 0.6.0 has.

**Fix.** None was needed: this release does not run beside 0.5.0, and the same steps pass across the upgrade from 0.6.0.

**Test.** `tests/cases/upgrade/end-in-a-mixed-helper-drops-reports`, which the upgrade tests now run against the last release.
