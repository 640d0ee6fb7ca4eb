# A Leader could not repair the new types (the first report)

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A Leader imports an `l1-bound-sum` task with a mistyped verify key, so the task stays unconfirmed and
has no report. `task repair` with the right key must mend it, as the alarm says. A Helper's verify key never changes, so
nothing else can.

**Cause.** `sweep/shipment.rs:157`, `control/tasks.rs:215`

**Fix.** None has been tried yet.

**Test.** `tests/cases/tasks/leader-cannot-repair-new-types`, expected to fail.

**Later.** [It was fixed](two-types-cannot-be-repaired.md), and the case passes.
