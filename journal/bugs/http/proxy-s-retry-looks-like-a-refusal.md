# Behind nginx, `upload` called a counted DAP-09 report `refused`

**Found by** a model tester, with nginx's defaults before the Leader's nodes.

**How it showed.** A node stored a report, froze and was killed. nginx sent the PUT to another node after the hour had been
collected, and the client saw only that refusal.

**Cause.** The client allowed for [a relay's second try](relay-retry-looks-like-a-refusal.md), but any proxy may repeat a PUT.

**Fix.** The same rule holds for a PUT whose reply has a `Server` or `Via` header. A splitsum node sends neither.

**A second fix.** A proxy that adds neither header, or that repeats DAP-18's POST, cannot be seen by the client. But the Leader can
know. Before it refuses a report that could have been taken earlier, it asks the shards for its ID, and says if they have it or do
not answer. The client then calls it `unknown`, and does not make it again under a new ID, as it would for an outdated key. The
refusal's type and the ledger stay as they were.

**A third fix.** The shards lack a report that is in no job yet, as for a moment after each batch has closed, or for as long as its task is paused. So the Leader also says that it may have taken a report whose
batch is closed and has no result yet.

**What is left, and why.** Another Leader, or one of 0.4.0, says nothing, and at format 4 the shards forget a collected batch's IDs. The client then gets the same bytes for a late report as for a repeated one, so no rule of its own can
tell them apart. The same holds for a report that is in no job yet and is refused because its task has ended, its key was closed or it grew too old between the proxy's tries. Only the lanes' logs have that report, and
reading every lane's backlog for each refused upload would let any stranger stall the cluster. The one other way is never to say `refused`, which tells a client less in every case in order to be right in this one.

**Cost.** Behind a proxy, or with a Leader that names its server, a DAP-09 upload for a closed batch is `unknown`. So is any late report until its batch has its result. Each request with
a late report takes a read of a shard, or of control.

**Tests.** `a_closed_batch_does_not_show_that_a_proxy_s_earlier_put_was_not_stored`, and the case `proxy-repeats-unseen`, also with `--queued`.
`nor_does_it_behind_a_proxy_that_repeats_requests_unseen`, whose Leader says nothing, is expected to fail.
