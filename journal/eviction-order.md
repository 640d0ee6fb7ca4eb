# Evicting the idle first

**Problem.** 0.2.0 [ranked connections](connections.md) by their wait over a patience that shrank with their memory. With the memory
full of idle HTTP/2 connections, a body that took 6 s outranked them all, and was cut off while they stayed. And a hello that had
waited for an overloaded node was answered in the eviction's last look, and its connection closed anyway.

**Now** idle connections go first, and from a lower mark. A lone request keeps its 2 s however short memory is. One test cancels an
eviction: whether the connection is back within its patience, which starts afresh when its hello is read.

The hard case is 15,000 HTTP/2 connections with four stalled bodies each, which come back when they are closed. Each row is one
run of that test, in a debug build on a busy machine.

| Patience of a new connection with *n* unfinished requests | Stalled ones go from | Slowest new HTTP/2 client | Memory |
|---|---|--:|--:|
| By its memory (0.2.0) | 3/4 of the memory | 0.16 s | 239 MB |
| 2 s / *n* | 7/8, where newcomers wait | 28 s | 367 MB |
| 2 s / *n*² | 7/8 | 11 s | 371 MB |
| **2 s / *n*²** | **25/32** | 0.13 s | 254 MB |

I had expected that stalled connections need go only when somebody waits. But those who wait hold memory too, so a queue, once
begun, slows its own service. The test passed in every row: only the times that it prints showed this.

**Two pools of fixed slots, with one fixed grace,** would be less code than metering, and were not built. By arithmetic, 640 slots
that each turn over in 2 s would keep a new HTTP/2 client waiting for 47 s in this test.

**What is left.** On the final code, with HTTP/2 on the paced workers and the test's cores shared with compilers, that client took
0.5, 3.9 and 9 s in three runs, and 0.4 s twice under 0.2.0. So a queue can still begin, and the cause was not found. None failed.

Stalled connections with one request each now keep their whole 2 s. Many thousands of them that reconnect would
delay new HTTP/2 and bulk clients for longer than in 0.2.0, though not browsers. That was not measured.
