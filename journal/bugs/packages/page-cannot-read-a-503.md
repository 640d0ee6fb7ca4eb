# A page could not read a full node's 503

**Found by** a model tester, following leads. With the port's memory full, a 503 had no `Access-Control-Allow-Origin`, so a
browser hid it and its `Retry-After`.

**Cause.** The worker makes that reply itself, and only the handler added those headers.

**Fix.** Both use one function. It costs nothing.

**Test.** `tests/cases/http/full-node-503-without-cors`.
