# Slow uploads were refused beside idle connections

**Found by** an earlier model-made review. Beside a stream of idle HTTP/2 connections, uploads that took 6 s failed in 4 runs
of 10.

**Cause.** I first looked at the order of evictions, which is right. Evicted connections linger for a second, which briefly
makes memory short, and any shortage cut the time for a small body from 30 s to 2 s.

**Fix.** That rule is gone for HTTP/1, whose stalled connections the table evicts, idle ones first. It stays for HTTP/2,
since a busy proxy is never evicted. It costs nothing.

**Test.** `a_slow_http1_body_is_not_refused_for_memory_that_others_hold`, in `crates/server/src/http/connection/tests.rs`,
which got 408 from the old code. With real processes, five runs of five then passed.
