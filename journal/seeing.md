# The status page, metrics and stored fixtures

## Who asks the nodes
`splitsum status` asks every node's admin address. A browser cannot: each address is another origin, with a certificate of
its own to accept. The choices were a new node-to-node message, or having the serving node make the command's own calls with
the caller's token. The second needs no change to the cluster's protocol and lets both share one function, so the page and
the command cannot disagree about what is wrong. It costs a TLS handshake with each member at each refresh, and was tried
only on three nodes. Only the second was built.

Rates come from samples that each node keeps for 15 minutes. Computing them in the page would show an empty chart to
somebody who opens it because something has just gone wrong.

## What the screenshots showed
- The Helper's check stayed green, for up to 15 seconds, beside an alarm that the Helper was down. The task's panel is now
  read again whenever the number of problems changes.
- After a resize the ledger's chart shrank until its labels were unreadable. It is now drawn again.
- "in order: address, keys, clock" read like a sequence, and tasks were listed by their internal number.

## The metrics format
`prometheus-client` writes OpenMetrics, where a counter's `TYPE` line lacks the `_total` of its samples. `promtool check
metrics` takes Prometheus's own format, so the node now uses the `prometheus` crate, which writes that.

Upload latency is observed once for each log entry. A histogram for each request would put a clock reading and shared
atomic writes on the hottest path. The price is that the figure is each entry's longest wait, weighted by entries.

## A retired key in a browser
On `outdatedConfig`, `@divviup/dap` fetches `hpke_config` again with a plain `fetch`, so the browser may answer from its
cache. Were a key refused while it can still be cached, the retry would use the same key, and the library would give up.
That is why a retired key is taken for twice the cache's life. The test shows that Chromium really does serve the retired
key from its cache. It trusts the nodes by their public keys, since Chromium caches nothing that came with a certificate error.

A key closes by the watermark, which cannot be hurried, so the test gives the page an unknown key in its place.

## The stored clusters
Opening one node's files would check that they decode. Starting all six checks that they mean the same: a fixed job is
resent and accepted, a result is repeated, and a replay is known. Members' addresses are part of the state, so the fixture
has fixed loopback addresses, and a lock. Its tasks take reports for 41 years, so it does not age with the calendar.

## A node that is cut off looked healthy
The test that rotates keys during a partition first failed before it rotated anything: `status` called the cluster healthy.
The node still answered on its admin port, and none of its replicas was recovering. An operator who waits for "healthy"
between restarts would have taken down a second node. A replica now counts as in service only if it hears from its group's
leader, and `/readyz` fails on a node none of whose replicas does. A node with no replicas cannot tell, and stays ready.
