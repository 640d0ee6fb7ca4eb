# Open: a simulated run overfills a batch

**Found by** CI, in seed 32 of the simulator's story of options: "R14c: a batch is overfilled". It passed one commit earlier. That commit
added a probe of a full Leader's shards, which probably only moved the run's random draws.

**Cause.** Not known. It has not been shown on real processes, and the checker has not been ruled out.

**Test.** `seed_32_of_the_options_overfills_no_batch`, expected to fail.
