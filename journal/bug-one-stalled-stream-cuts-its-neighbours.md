# Open: one stalled stream cuts its neighbours

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Node's own HTTP/2 client stands for a quiet relay. One of its uploads stalls, and gets 408 after 30
s. On the same connection, one sound upload a second is sent for 70 s, each in two halves that are a second apart. Each
must get 200, or be refused in a way that says it was not handled. The node must not drop the connection under it
without GOAWAY. Needs `node`.

**Cause.** `http/workers/client.rs:125`, `connection/exchange.rs:223`

**Fix.** None has been tried yet.

**Test.** `tests/cases/one-stalled-stream-cuts-its-neighbours`, expected to fail.
