# Behind nginx, `upload` called a counted DAP-09 report `refused`

**Found by** a model tester, with nginx's defaults before the Leader's nodes.

**How it showed.** A node stored a report, froze and was killed. nginx sent the PUT to another node after the hour had been
collected, and the client saw only that refusal.

**Cause.** The client allowed for [a relay's second try](bug-relay-retry-looks-like-a-refusal.md), but any proxy may repeat a PUT.

**Fix.** The same rule holds for a PUT whose reply has a `Server` or `Via` header. A splitsum node sends neither.

**What is left.** A proxy that repeats requests and adds neither header, or one that is set to repeat DAP-18's POST, cannot be
seen. Only calling every such refusal `unknown` would cover those.

**Cost.** Behind a proxy, or with a Leader that names its server, a DAP-09 upload for a closed batch is `unknown`, and stops `upload`.

**Test.** `a_closed_batch_does_not_show_that_a_proxy_s_earlier_put_was_not_stored`.
`nor_does_it_behind_a_proxy_that_repeats_requests_unseen` is expected to fail.
