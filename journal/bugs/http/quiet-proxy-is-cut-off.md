# A quiet proxy's HTTP/2 connection was cut off after 40 s

**Found by** a model tester, working on the front door. One slow client a second uploaded through haproxy, each within 2 s,
and the connection was closed with some of them.

**Cause.** The clock for a stalled client ran for as long as any request was unfinished, and theirs overlapped.

**Fix.** It runs from the oldest thing that is still awaited. It costs nothing.

**Test.** `slow_bodies_that_overlap_do_not_stall_a_proxy`, in `crates/server/src/http/connection/tests/http2_limits.rs`,
which failed on the old code at the 36th upload.
