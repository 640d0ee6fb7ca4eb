# Behind a cache, a second refusal brought a closed key back

**Found by** a model tester, working on [the fetch past caches](../http/closed-key-behind-a-cache.md).

**How it showed.** A key was closed while one `upload` had several requests under way, and a cache kept the old key. Thousands of 60,000 lines ended as refused.

**Cause.** The client doubted only the key that it held at the last refusal. The second request's refusal came after the new key had been fetched, so the new key was doubted,
and the cache's old one was believed.

**Fix.** A key stays doubted until a fetch ends with that very key.

**Cost.** A client remembers each key that it has seen closed, for as long as it runs.

**Test.** The case `second-refusal-brings-the-old-key-back`.
