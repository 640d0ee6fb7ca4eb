# Lead: a selected batch seems to keep its places after an expiry

Found by a model, in the simulator only, in one of a thousand seeds of `story_of_options`.

**How it showed.** A task with `batch_size` went through a restore, and then through an expiry while nodes failed. With nothing
pending, 10,000 requests in a row were told that "reports are still being verified".

**Cause.** Unknown. Later changes shifted the draws, so that seed, 1687, now tells another story.

**Test.** None pins it. `random_faults_break_no_promise_whatever_the_options_and_after_a_restore` searches the seeds in `SPLITSUM_SEEDS`.
