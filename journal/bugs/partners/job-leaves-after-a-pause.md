# A job that waited for a place was sent after `task pause`

**Found by** a model tester, by reading. It was not shown on real processes.

**Cause.** The last look for a pause came before the wait for a place among a node's requests, which can last half a timeout.

**Fix.** A job's request carries a `Veto`, which is asked once it has its place.

**What remains.** A request that is connecting, or has been handed to another member, is under way and is not called back.

**Test.** `a_request_that_is_vetoed_while_it_waits_for_a_place_is_not_sent`.
