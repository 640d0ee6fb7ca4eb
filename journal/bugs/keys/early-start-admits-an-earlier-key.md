# A moved Leader with an early start took reports for the earlier server's key

**Found by** a model tester, with a real Janus as the earlier Leader.

**How it showed.** After `task start --at` a time over a week back, reports for the old key were acknowledged, and could not be decrypted.

**Cause.** The week in which the Leader [tries its key on each upload](../moves/moved-task-loses-cached-keys.md) was counted from the start.

**Fix.** Control records when a task is imported, from format 5 on, and the week is counted from the later of the two.

**Cost.** None beyond that week's.

**Test.** `keys::an_earlier_leaders_key_is_refused_for_a_week_from_the_import_whatever_the_start` in the simulator.
