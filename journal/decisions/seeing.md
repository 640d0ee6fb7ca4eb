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
Opening one node's files would check that they decode. Starting all six checks that they mean the same: a recorded job is
resent and accepted, a result is repeated, and a replay is known. Members' addresses are part of the state, so the fixture
has fixed loopback addresses, and a lock. Its tasks take reports for 41 years, so it does not age with the calendar.

## A partition that cut nothing
The test that rotates keys during a partition first failed before it rotated anything: `status` called the cluster healthy.

The first guess blamed `status`. By its code, a node that still answers on its admin port counted as in service, and
`/readyz` stayed at 200, so both now ask whether a replica hears from a leader. A node with no replicas cannot tell, and stays
ready. The test failed again in the same way, and the node that was "cut off" turned out to lead six groups.

The cause was the drill's proxy. It looked up a connection's caller once, and connections from the set-up came before the
nodes had names, so no network fault applied to them. Only connections that were opened later, as after a restart, were ever
cut. No drill noticed, since every promise holds when nothing goes wrong. This test waits for the fault to show.
