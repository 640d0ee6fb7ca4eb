# After old copies of different ages, later hours gave no result

Found by a model tester, before 0.7.0.

**How it showed.** Control's three nodes were copied before two hours were collected, and the other three after. All were put back. After
`task recover --drop-reports`, a later hour stayed sealed with no result, and `status` was healthy.

**Cause.** The other triple's lanes held a higher revision of the closed buckets than control, and ignored its seals.

**Fix.** From format 7, going on from an old copy raises every task's revision to a multiple of the time at which it was noticed. So a second
restore of the same copy goes higher still.

**Wrong guesses.** A new era would skip these numbers too. But other partners' beats of the old era would then expose nothing.

**Cost.** `task recover` changes every task's row once.

**What remains.** By reading: a group that holds more resets than control still ignores it, and a forgotten group's ID can be given out again.

**Test.** `tests/cases/recovery/uneven-copies-hang-later-hours`.
`going_on_from_an_old_copy_gives_an_unchanged_task_no_revision` now runs at format 6, the only one with the replicas of 0.6.0 that it is about.
