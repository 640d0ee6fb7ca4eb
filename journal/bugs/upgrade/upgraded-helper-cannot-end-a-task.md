# An upgraded Helper could not end a task

**Found by.** A model that tested release 0.6.0.

**How it showed.** `task end` at a Helper of 0.6.0 was refused while its Leader ran 0.5.0.

**Cause.** 0.5.0 lacks the agreement on an end that 0.6.0 has.

**Fix.** None was needed: this release does not run beside 0.5.0, and the same steps pass across the upgrade from 0.6.0.

**Test.** `tests/cases/upgrade/upgraded-helper-cannot-end-a-task`, which the upgrade tests now run against the last release.
