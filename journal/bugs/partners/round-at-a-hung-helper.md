# A hung Helper used up a Leader's files

**Found by.** A model tester, on release 0.6.0.

**How it showed.** With 4,000 batches due at a hung Helper, a node with 4,096 files ran out of them.

**Cause.** Requests were limited only by task, and each holds a connection. With a name, each held one to every address.

**Fix.** All of a node's requests to Helpers take a place in `server/env/places.rs`. There are a quarter as many as the
files that its ports leave. An address gets one only while it has fewer than are free, so hung ones leave room for
others. A request that finds none in half of its time fails unsent. Unused connections, and a name's parallel tries, are
bounded too.

**Cost.** With 4,096 files, a node has at most 256 requests at one address. If a Helper leaves that many unanswered, its
other tasks' requests wait too. The speed of a round was not measured.

**Test.** `tests/cases/partners/round-at-a-hung-helper`, and
`many_requests_do_not_each_hold_a_connection_to_every_address_that_hangs`.
