# New lanes hid those that `recover` had left out

**Found by** a model tester, who tried to break [a fix](recover-believes-short-lists.md).

**How it showed.** New machines joined before the Helper was back. The hour gave 100 of 200 reports, with no alarm.

**Cause.** The Helper's number of lanes was compared with today's, and not with that at the recovery.

**Fix.** Each era begins with an epoch of its own that never changes, and so keeps that number.

**What remains.** After 30 more elections that epoch is no longer among those sent, and only today's number is compared.

**Test.** `regrown-lanes-hide-the-missing-ones`.
