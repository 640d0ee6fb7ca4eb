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

## Finer points, as of format 6

| The connection | Patience |
|---|---|
| Waits for the node's reply | It is never evicted. |
| Is new, or partway through a handshake, a request or a reply | Until it is 2 s behind a rate of 4 KB/s |
| The same under HTTP/2, or with a head of over 40 KB, while such connections hold a twelfth of the memory | 50 ms behind, or 400 ms with only the start of one short upload. Once it has been used, what it would have when idle, up to 2 s. |
| Is idle | 50 ms after one request, 200 ms after two, and so on up to 3 s. With room to spare, 11 minutes. |

HTTP/2's tables never shrink, so a connection is also charged about 1 KB for each request that it has ever had under way at
once. While memory is nearly full, a connection with over 64 KB
of tables gets GOAWAY unless it has sent bodies of a sixteenth of their size in 5 s, as a busy proxy has. Two seconds later its
new requests get `REFUSED_STREAM`. While memory is full, so does any request for which the tables would have to grow.

A body of over 16 KB draws on `requests_memory_mb`, and waits up to 10 s for it. It then holds only its own window, so it
blocks no other request on its connection. While any body waits, those that have stalled get 503. An HTTP/2 connection may
have 1,024 requests under way. Each has a window of 1 MB, which narrows to 16 KB as more of them are arriving at once.
A narrowing leaves each request room for one more frame, which Go's client may already have taken credit for.

- A request that would make a collection job gets 503 if its client had closed its half of the connection before the node read it.
- Under HTTP/2, a header with a control character resets only its own request.

The alarm `clients_turned_away` names the port and the cause, and lasts for 30 s. It is raised when a connection is closed
for lack of room within its first 2 s, the kernel's queue has not emptied for 10 s, the process runs out of files, or a
tenth of the TLS handshakes fail for one cause. Raise the limit that it names, or add nodes.
