# A whole HTTP/2 upload went with its client

**Found by.** A model tester, on release 0.6.0.

**How it showed.** Twenty clients each sent 1 MB, and closed once the kernel had it all. Eleven uploads were stored.

**Cause.** The node writes window updates as it reads. A write that failed closed the connection, with the rest of the
body unread.

**Fix.** After a failed write, what has arrived is still read. The connection is closed once nothing is left.

**Cost.** None was seen.

**Test.** `tests/cases/http/whole-http2-upload-goes-with-its-client`.
