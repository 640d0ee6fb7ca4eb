# Go's HTTP/2 client loses an upload when a window narrows (open)

**Found by** a model tester, working on the front door. With many bulk uploads at once on one connection, about one a minute
is reset with `FLOW_CONTROL_ERROR`. It is not stored, and its sender is told.

**Cause,** from reading and not traced. Go takes a stream's credit before it takes the write lock, so a DATA frame can follow
its acknowledgement of a narrower window. `h2` enforces that window from the acknowledgement.

**A wrong guess.** After the work on memory the first script passed three times, which looked like a fix. A second model
tester showed it again with bodies of mixed sizes. Nothing in the narrowing had changed.

**Not tried.** Windows could start narrow and be widened one by one, which `h2` has no call for. Or the acknowledgement could
reach `h2` a little late.

**Test.** `a_frame_that_crosses_the_narrowing_of_its_window_is_taken`, in
`crates/server/src/http/connection/tests/http2_limits.rs`, which is expected to fail.
