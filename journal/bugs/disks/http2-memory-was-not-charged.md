# HTTP/2 connections held memory that nobody was charged for

**Found by** a model tester, working on the front door. One-byte DATA frames, unfinished headers, unread replies and the
table of headers each took a node past its 448 MB, up to 3.5 GB.

**Cause.** `h2` parses all that it is given before anything can be taken, its tables never shrink, and a path or authority
keeps alive the whole buffer that it was read into. The charge was a constant and a count of our own streams.

**Fix.** `h2` gets at most 64 frames at a time, and a block of headers only when it is whole, so an unfinished one is in our
buffer, where it is charged and times out. The tables are charged their high-water marks. The dynamic table is kept outside
`h2`. A request's head is copied before it is kept, and trailers are dropped. A table of size zero would need the client's
consent. Charging for `h2`'s table [was a mistake](../other/proxies-were-overcharged.md).

**What failed.** The first version kept charging an ended connection for its tables, which were indeed kept alive by its
streams until their replies. Beside 200 stalled clients and 16 MB, the port then filled, and a proxy got 503 in 1 run of 25
on a busy machine. An ended connection now drops its streams' handles at once. With that, and the fix in
[new-proxy-is-closed](../http/new-proxy-is-closed.md), 30 runs of 30 passed.

**Cost.** A connection with 1,000 requests under way is charged 1.2 MB, and not 0.8.

**Test.** `a_connection_is_charged_all_the_memory_that_it_holds`, in
`crates/server/src/http/connection/tests/http2_limits.rs`, compares the charge with the allocator's count for nine kinds of
client. The old code charged 77 KB for 1,647 KB, and 67 KB for 846 KB.
