# A follower recorded a batch of 0.7.0 twice, if its name is now read as a slice's

**Found by** a model tester, on 0.8.0. It took a kill just before the upgrade.

**Cause.** The unfinished line was looked for with the name taken apart.

**Fix.** It is looked for as that release wrote it. So is one of 0.8.0, which lacks the ID.

**Test.** `a_batch_that_an_earlier_release_recorded_and_could_not_print_is_not_recorded_again`.
