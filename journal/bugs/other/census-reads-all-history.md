# Each census read a task's whole ledger

Found by a model tester, working on jobs. With 2.6 million buckets of one second, one more second could not be collected
within a minute, and other tasks' uploads slowed.

**Cause.** To answer for any interval, a census fetched every bucket's counts from every lane, several times a second.

**Fix.** From format 5 a lane is asked only about the intervals that somebody waits on, cut so that no bucket is read
twice, and answers with three numbers for each. The watcher adds the next 16 intervals, so a collector that works
forward still pays for one glance.

**Cost.** A collector that works backward pays half a second for each hour.

**Test.** `census::tests::only_the_buckets_that_somebody_waits_on_are_read_and_each_once`, and
`waiting::a_collection_reads_no_ledger` in the simulator.
