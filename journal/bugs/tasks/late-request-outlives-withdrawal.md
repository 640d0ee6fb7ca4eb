# A paused node revived a request that its collector had withdrawn

**Found by** a model tester of the clients.

**How it showed.** A node was paused, and a collector's request went into its kept connection. The collector gave up, withdrew the request at another node, and exited with no warning. When the first
node went on, it recorded the request, and the bucket was closed.

**Cause.** A node answers a client that has closed its half of the connection, so it carried out a request whose client had long gone. Control keeps no record of a withdrawal.

**Fix.** A node refuses a request to collect with 503 if the connection had been closed before it read the request. It does so for [an admin call](late-admin-call.md) that changes something, too.

**What was turned down.** A record of withdrawals: under DAP-18 a job is named after its interval, and under DAP-09 a collector of 0.4.0 reuses a withdrawn job's ID, so a late request looks like a new one.

**What remains (open).** The request still takes effect if a proxy keeps its connection open, or if the node is paused just after it has read it. A second model tester saw that behind haproxy, unless it has `option abortonclose`. Only a number from control in each request would tell it from
a new one, and DAP has no place for that. The case `late-request-outlives-withdrawal --kept-open` may fail.

**Cost.** A collector that shuts down its sending half right after such a request can get 503.

**Test.** The case `late-request-outlives-withdrawal`.

**Later.** [Only a live poll seals a batch](../../decisions/live-polls.md), and `--kept-open` passes.
