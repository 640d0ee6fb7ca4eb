# One node that the Helper's proxy refused blocked every hour

**Found by** a model tester, working on the path between the operators.

**How it showed.** A proxy gave one Leader node 403 or 502, and let the others through. That node's reports waited, and
the sealed hour was not released.

**Cause.** A detour was looked for only when a request got no reply, and any status counted as a way through.

**Fix.** Any status that is not about a request's body starts a probe, and a node takes a detour while it gets that status, or
a 5xx, and another member does not (`aggregator/src/leader/peer/detour.rs`). An allow-list may spare the Helper's public
keys, so the resource that failed is probed too.

At first that probe was a GET, since it must change nothing, and so a proxy that barred only PUT and POST was not seen through. It now
has the failed request's method and media type, and no body. No request of DAP's may be empty, so a Helper only calls it malformed.

**Cost.** While a Helper fails requests, each node sends each of its addresses up to six small probes every five seconds.

**Test.** The case `node-refused-by-proxy-stalls-all`, and `a_node_that_alone_is_turned_away_by_a_proxy_holds_up_no_batch`
and `nor_does_one_that_is_turned_away_only_for_put_and_post` in the simulator.
