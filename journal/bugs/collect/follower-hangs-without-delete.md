# A follower hung if DELETE was forbidden

Found by a model tester, working on the clients.

**How it showed.** Behind nginx with `limit_except GET POST PUT`, it stopped for good at its first short bucket.

**Cause.** It took the proxy's 403 for an outage, and retried the withdrawal without polling.

**Fix.** It polls between tries. After four withdrawals have failed with successful polls between them, it warns and goes on.
If the request is sealed later, the search finds its batch.

**Cost.** None.

**Test.** `a_follower_joins_short_hours_behind_a_proxy_that_forbids_withdrawals`.
