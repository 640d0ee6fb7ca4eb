# After old copies of different ages, a new task took a forgotten task's key

Found by a model tester, before 0.7.0.

**How it showed.** A Helper's control was copied before a task was launched, and its other nodes after. Once all were put back, a new task
ended by itself, or its acknowledged reports were rejected as dropped.

**Cause.** Control gave out the forgotten task's key again, under which the other groups still held that task's state.

**Fix.** From format 7, new keys begin 50,000 to 100,000 beyond those of an exposed copy. The time chooses how far, so two restores of one copy
most likely differ.

**Cost.** Each such restore uses that many of an era's four million keys, and never over a sixteenth of those left.

**What remains.** By reading: a task that is added before any partner has exposed the copy still gets the next key. So may one that is added
before `task recover`, if the era has skipped keys before.

**Test.** `tests/cases/uneven-copies-spoil-a-new-task`.
