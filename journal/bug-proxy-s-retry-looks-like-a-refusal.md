# Behind nginx, `upload` called a counted DAP-09 report `refused`

**Found by** a model tester, with nginx's defaults before the Leader's nodes.

**How it showed.** A node stored a report, froze and was killed. nginx sent the PUT to another node after the hour had been
collected, and the client saw only that refusal.

**Cause.** The client allowed for [a relay's second try](bug-relay-retry-looks-like-a-refusal.md), but any proxy may repeat a PUT.

**Fix.** The same rule holds for a PUT whose reply has a `Server` or `Via` header. A splitsum node sends neither.

**A second fix.** A proxy that adds neither header, or that repeats DAP-18's POST, cannot be seen by the client. But the Leader can
know. Before it refuses a report that could have been taken earlier, it asks the shards for its ID, and says if they have it or do
not answer. The client then calls it `unknown`, and does not make it again under a new ID, as it would for an outdated key. The
refusal's type and the ledger stay as they were.

**What is left.** Another Leader, or one of 0.4.0, says nothing, and only calling all its refusals `unknown` would cover that. At
format 4 the shards forget a collected batch's IDs. They also lack a report that is in no job yet, as for a moment after a batch has
closed. Calling every refusal `unknown` while a batch is being finished would hide the plain lateness of all others.

**Cost.** Behind a proxy, or with a Leader that names its server, a DAP-09 upload for a closed batch is `unknown`. Each request with
a late report takes a read of a shard.

**Tests.** `a_closed_batch_does_not_show_that_a_proxy_s_earlier_put_was_not_stored`, and the case `proxy-repeats-unseen`.
`nor_does_it_behind_a_proxy_that_repeats_requests_unseen`, whose Leader says nothing, is expected to fail.
