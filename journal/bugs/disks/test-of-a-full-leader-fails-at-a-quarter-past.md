# A test of a full Leader failed at a quarter past the hour

`a_full_leader_keeps_its_free_space_under_load_until_the_helper_lets_it_drain` failed once, at 11:15, with "the backlog seldom stood still". It sets the
Helper's clock 20 minutes behind, so that the backlog waits. But one task has buckets of an hour, and a Helper counts reports that are five minutes ahead.
So at a quarter past, that task's whole backlog rightly begins to drain.

The skew was then chosen so that this moment came 12, 20, 28, 35 and 900 s after the Helper's start. At 12 s the test failed with the same message. At 20 s, 93
reports drained, and it passed. In the others nothing drained.

The test now adds ten minutes to the skew if the Helper's clock would be near the hour. Its assertions, load and limits are the same, as a second model confirmed by reading.
