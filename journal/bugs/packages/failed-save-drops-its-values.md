# A save that failed dropped its values

**Found by** a model tester, in release 0.8.0.

**How it showed.** After a full disk, 48 workers had 9,900 of 14,400 counted, and no tick said so.

**Cause.** Every failed save was in doubt, and was dropped once the store had forgotten it, after 32 others.

**Fix.** No save is in doubt. The rename decides: before it the values return to memory, and after it they are the store's ([the design](../../decisions/recorder-saves.md)).

**Test.** `a_save_that_fails_at_any_step_counts_once_however_many_others_follow`, and the recorder's model.
