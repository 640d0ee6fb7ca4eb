# A caching proxy stored DAP-18 polls

**Found by** a model tester, with nginx and `proxy_cache_valid 200 10m` before the Leader.

**How it showed.** `collect` waited although its batch had been released, and a poll with no token got the stored reply.

**Cause.** A DAP-18 poll is a GET, and its reply had no `Cache-Control`. nginx ignores `Authorization` when it caches.

**Fix.** Every reply about a resource that needs a token has `Cache-Control: no-store`.

**Cost.** One header.

**Test.** The case `cached-poll-holds-collect`.
