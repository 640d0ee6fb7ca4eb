# A busy node closed a new proxy whose requests were whole

**Found by** a model tester, working on the front door. While bulk uploads waited for memory, a proxy that opened a
connection and sent 50 uploads at once got no reply.

**Cause.** A connection that had never been served could hold 6 KB, and half of a full TLS record is more.

**Fix.** Under HTTP/2 one partial record is not held against it, and it counts as a proxy once it has sent one whole request.
At first it got a proxy's treatment without a proxy's allowance, so its unfinished uploads got 503 in 5 runs of 25 on a busy
machine.

**Cost.** A stalled HTTP/2 client can hold 16 KB more until it is evicted, 50 ms later.

**Test.** `a_new_proxy_with_whole_uploads_is_not_closed_for_its_unfinished_ones`, in
`crates/server/src/http/connection/tests/http2_limits.rs`, which failed on the old code. The partial record was checked only
with real processes: none of 40 connections was closed.
