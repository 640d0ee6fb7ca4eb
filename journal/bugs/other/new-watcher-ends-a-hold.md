# A new watcher sealed a held hour in the middle of a rush

Found by a model tester, working on a checker of clients' histories. Late reports came in bursts three seconds apart.
When control's leader restarted, the hour was sealed between two bursts. A tester working on clients got the same by
restarting the collector.

**Cause.** A count that has not been seen to grow is watched for only half a second, and a new watch knew nothing of the
hold that control had recorded.

**Fix.** Each interval that falls due is looked up among control's holds, and a held one must be calm for the whole five
seconds. Before format 5 control cannot be asked, so that applies to whatever a new leader finds in its first ten
seconds.

**Cost.** One read of control whenever intervals fall due.

**Test.** `waiting::a_held_seal_waits_through_a_pause_although_its_watcher_or_its_request_is_new` in the simulator.
