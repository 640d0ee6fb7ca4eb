# A WebSocket request through haproxy failed the other uploads on its connection

**Found by** a model tester, who tried to break [the fix for bad headers](../http/one-bad-header-fails-a-proxy.md). 50 uploads
got 502, though they counted.

**Cause.** haproxy 2.6 resets a stream that it never opened, which RFC 9113 makes an error of the connection.

**Fix.** Such a frame is dropped. It costs nothing. A header name or a method that is no token still ends the connection, but
haproxy passes none on.

**Test.** `a_reset_of_a_stream_that_was_never_opened_fails_no_other`, in
`crates/server/src/http/connection/tests/http2_limits.rs`. It was not run on the faulty code; the tester's script was, and
passes now.
