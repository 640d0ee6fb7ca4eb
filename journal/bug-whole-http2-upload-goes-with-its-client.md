# Open: whole http2 upload goes with its client

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Twenty HTTP/2 clients each send a bulk upload of 1 MB, which is within the node's window. Each waits
until the node's kernel has acknowledged every byte, and then closes its socket. An upload that has arrived whole must
be stored, even if its client has gone.

**Cause.** `http/workers/client.rs:125`, `connection/exchange.rs:223`

**Fix.** None has been tried yet.

**Test.** `tests/cases/whole-http2-upload-goes-with-its-client`, expected to fail.
