# A crash lost the counts of refusals that clients had seen

Found by a model tester in an earlier round. Each Leader node refused fifty uploads and was killed. The ledger had only
some of them.

**Cause.** Counts waited in memory for up to a second.

**Fix.** The reply to a final refusal waits until its count is in a lane. Refusals that come together share one write,
and writes are at least 10 ms apart. No reply waits while writes fail, or for over a second.

**Cost.** A refusal takes about as long as an accepted upload, and a flood of them writes up to 100 small entries a
second on each node. Counts of 503s can still be lost.

A crash between the write and the reply now leaves a count that no client has seen, as a lost reply always could. The
simulator's checker had ruled that out, since its replies are never lost. It now allows it for exactly those uploads whose
node crashed while holding them, and also checks that none is counted as both refused and deferred.

**Test.** `losses::a_refusal_that_a_client_has_seen_outlasts_a_crash_just_after_it` in the simulator.
