# A slow Helper never counted as a witness of the time

**Found by** a model tester, who tried to break earlier fixes.

**How it showed.** The Leader's cluster had been stopped for three hours, and its Helper took 3 s for each answer. Reports were aggregated, but no hour was
released, and no alarm was raised.

**Cause.** A step of the clocks is believed only once a Helper's clock has made it. The test job that asks had a fixed 2 s, and was not polled for beyond that.

**Fix** (`aggregator/src/leader/witness.rs`). The test runs on apart from its caller, who fetches the answer later. Its timeout doubles with each failure, to 128 s.
The `Date` of `hpke_config` was turned down, since a cache or a single node gives it.

**Cost.** After requests to a Helper have hung, its time can come up to two minutes later.

**Test.** `time::clock_faults::so_does_it_if_the_helper_takes_seconds_for_each_answer` in the simulator.
