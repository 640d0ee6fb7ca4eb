# An outbox dated its values while the Leader was down

**Found by** a model tester, on 0.6.0. A node without a quorum, or a cache, served the Leader's key. The flush dated 50 values and
failed, and all were refused once that bucket was collected.

**Cause.** A key was taken as proof that the Leader could store.

**Fix.** A flush asks the Leader whether it would store a report of the date, in a query that no cache can answer. It takes back a
date whose report never got a connection, unless another flush has read the queue since. A Leader that does not know the question
gets one value alone first, so that one is still at risk there.

**What did not work.** A junk report as the probe was ruled out, since it would enter the ledger and look like a lost key. So was
a new date after a 503 or a 429, since the report may have been stored.

**Cost.** An extension to the protocol, and one more request for a client that has no saved key. At other Leaders, a flush has one
more upload and one more rewrite of its queue.

**Test.** `tests/cases/packages/outbox-dates-during-an-outage`. Also
`a_leader_that_answers_no_probe_gets_one_value_until_it_has_taken_that`.
