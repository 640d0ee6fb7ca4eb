# Clearing a site's data turned recording on again

**Found by** a model's review of the manual of 0.8.0.

**How it showed.** The opt-out went with the data, and an empty store started on.

**Cause.** A first visit and a cleared store look alike, and the library guessed.

**Fix.** A page must give `startsEnabled`. A store that starts off stays empty until somebody chooses.

**Test.** `a_store_that_starts_off_stays_empty_until_a_choice_which_then_wins`, and "a recorder that starts off" in `tools/interop/src/package.test.ts`.
