# Go's HTTP/2 client lost an upload when a window narrowed

**Found by** a model tester, working on the front door. With many bulk uploads at once on one connection, about one a minute
was reset with `FLOW_CONTROL_ERROR`. It was not stored, and its sender was told.

**Cause.** Go takes a stream's credit before it takes the write lock, so one DATA frame of each stream can follow its
acknowledgement of a narrower window. `h2` enforces that window from the acknowledgement, and it may be negative by then.

**Fix.** As the acknowledgement passes, each stream's window is opened as far as one more frame needs, ahead of its handler.
`h2` lets a third of a window be used before it opens it again, so where a client is told 16 KB, `h2` is told 24. Windows are
not widened while a stream is so far ahead, or each swing would let it hold another megabyte.

**A wrong guess.** After the work on memory the first script passed three times, which looked like a fix. A second model
tester showed it again with bodies of mixed sizes. Nothing in the narrowing had changed.

**Turned down.** Windows that start narrow and are widened one by one: `h2` has no call for that. Giving `h2` the
acknowledgement late: no delay is sure to be enough, and meanwhile it would open no window for a client that has used its own.
Telling clients 24 KB too: in the test with 300 waiting bodies, a lone report then got no room.

**Cost.** A waiting request may hold one frame more for each narrowing.

**Tests.** `a_frame_that_crosses_the_narrowing_of_its_window_is_taken` and
`a_waiting_body_gains_no_room_as_its_window_narrows_and_widens`, in `crates/server/src/http/connection/tests/http2_limits.rs`.
