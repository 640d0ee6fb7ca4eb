# A Helper that had ended a task seemed to have its lost key again

**Found by** a model tester, who tried to break [an earlier fix](lost-key-burns-a-later-drafts-backlog.md).

**How it showed.** 300 reports were held for a key that other software had lost. The task ended, and all were sent and rejected.

**Cause.** Every verdict but `hpke_unknown_config_id` was taken to show the key. The test had the present date, for which
the Helper now rejected it.

**Fix.** Only `hpke_decrypt_error` shows that a key is back. Tests of keys are dated before any known end. If the verdict on a lost
key is about something else, ever earlier dates are tried, and if none tells, it stays lost.

**Cost.** While a Helper drops everything, each review of a lost key takes one test for each doubling of the age.

**Test.** `ended-helper-seems-to-have-its-key`.
