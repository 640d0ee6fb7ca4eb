# A slow Helper that vouches never got its share through

**Found by** a model, reading the code.

**How it showed.** In the simulator, with replies that took 30 s, a batch never got its result.

**Cause.** Only for other software did the 20 s for a share double. For a Helper that vouches they were fixed, and so were those of the inquiry.

**Fix.** Both double whenever they run out while the Helper still gives its keys. At first a lost request then held a batch up after an outage, which
an existing test caught. So a brief request goes beside the long one every 20 s.

**Cost.** Those further requests.

**Test.** `shares::a_share_that_a_slow_helper_must_vouch_for_is_waited_for` in the simulator.
