# `audit` omitted what `task apply` had changed

**Found by.** A model that tested release 0.6.0.

**How it showed.** With a file of 120 tasks, the log did not name those that a run had launched, ended or pruned.

**Cause.** An entry listed the whole file, and was cut at 2,000 characters.

**Fix.** An entry for a launch or a retirement names only the tasks that it changes, and all of them.

**Cost.** A run that changes nothing names only its partner.

**Test.** `tests/cases/tasks/audit-omits-applied-changes`.
