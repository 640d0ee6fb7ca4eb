# A recorder showed a relayed install's address

**Found by** a model tester, in release 0.8.0.

**How it showed.** The Leader got a direct request for its gateway's key just before each of five relayed pings.

**Cause.** Each try has a new client, which fetched the key.

**Fix.** `Recorder::open` refuses a relay whose key is not pinned. Keeping the key would pass a test with short buckets, and help no real app: it serves for a
day, and pings are a day apart.

**Test.** `a_relay_whose_gateways_key_would_be_fetched_before_each_ping_is_refused`.
