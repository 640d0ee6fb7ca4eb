# Idle and stalled connections

**Problem.** 0.1.0 kept an idle connection for 80 s and closed newcomers at its limit, so a node took 200 new browsers a second.
Stalled clients held memory that nothing counted: 15,000 HTTP/2 connections with four stalled bodies each took a node to 2,558 MB. With
1,024 open files, idle clients left none for storage.

All figures are from a 32-core virtual machine with a load average of 35 to 300, so compare only along a column.

## Who makes room
Each node had 200 places, and got 50 browsers a second from 30 to 300 ms away for 12 s, 600 in all. In one run a proxy also sent
60 requests, 100 ms apart. In the other, 400 silent clients reconnected as soon as they were closed.

| Option | Browsers accepted | The proxy | Browsers accepted beside the silent clients | Their median wait |
|---|--:|---|--:|--:|
| Close newcomers (0.1.0) | 33% | 57 requests failed | 0.8% | |
| Evict whoever has waited longest, at once | all | 1 connection | 72.5% | 0.6 s |
| **Evict only past a patience, and queue newcomers meanwhile** | all | 1 connection | all | 3.3 s |
| The same, and on a half-full node answer a first request with `Connection: close` | all | 49 connections | all | 3.4 s |

Evicting at once lets stalled clients set the pace: they made 11,900 connections instead of 1,600, and a browser's handshake did not
outlive the turnover. With a patience they only lengthen the queue. `Connection: close` has no race with the next request, but a new
proxy looks like a browser, and can seldom keep a connection. So idle connections are evicted, and patience grows with use, which leaves the
race to clients that have made one request. Those are browsers, and they resend.

The two losers were switches of three lines each on the chosen code: a patience of zero with one unit for all ranks, and `is_last` set by the
table's count. They were not committed.

The table is scanned for a batch of victims rather than kept in order, so a request on a pooled connection takes two uncontended locks and touches
nothing that is shared. With 0.1.0 and this code running side by side at 4,500 pooled reports a second, the serving threads took 58, 61 and
51 µs a report before, and 59, 51 and 50 after. Over HTTP/2 the async threads took 85 and 109 before, and 91 and 85 after.

## Memory
Queueing behind a patience of 2 s would not do for memory, since a thousand stalled HTTP/2 connections fill it. Patience therefore shrinks with
size, which makes the rate at which stalled clients can be cleared the same whatever size they choose. The 15,000 stalled connections, coming
back whenever they were closed, took a node to 202 MB in one run and 241 MB in another, and every good upload was served. A node with 16,000 idle browsers had 195 to
240 MB.

## Wrong guesses
- **That pausing all reads is fair backpressure.** A good client that is not read looks stalled, and was evicted. Now only connections with much
  under way pause at first, and a new HTTP/2 connection is charged in advance, so that the hard limit is seldom reached.
- **That a reserve for bodies' last step rules out deadlock.** Bodies that held a part still waited for each other's parts. A test with 200
  stalled senders found it. A body that holds a part now waits only for its whole.
- **That whoever waits for the node must never be evicted.** Connections in the queue for memory hold some, and enough of them would wait for
  themselves. Making all but the smallest evictable then cut off good HTTP/2 clients, whose turn took longer than their patience. That was first
  put down to a starved node, and a last look before closing did not mend it. The queue is now safe up to three quarters of the memory.
- **That a newcomer which outgrows the last of the memory can just be closed.** A proxy's first record is 16 KB too, and the test of stalled
  streams failed twice in five runs. Such a newcomer is now left unread until there is room. The test still failed one time in four. A trace of evictions
  then showed a proxy with one request served and 39 under way: its first reply had ended its advance, so it was paused, and looked stalled.
- **That a few milliseconds are enough for a last look.** The test of stalled streams lost its proxy in 2 of 32 runs, eight at a time on a
  busy machine. A trace of evictions showed the same both times: 40 requests had begun 93 ms before, and the node had tried to read at most two of
  their bodies. The proxy's 1 MB window, charged in full, had also cut its patience to 50 ms. The last look now ends only when every small
  body's handler has run and found nothing, and a window is charged only up to the lengths that its requests declare. The trace also showed
  new connections evicted while the node was refusing to read their first request, so the look waits for those too. It lasts at most 2 s.
  Afterwards 56 of 56 runs passed.

## What is left
- Stalled clients are told from live ones only by time. A new HTTP/2 connection with dozens of unfinished requests has about a tenth of a second
  while memory is short, which a distant proxy can miss if all of its bodies come a round trip after their heads.
- Large uploads that stall are cleared at 40 to 80 a second. Past several hundred that keep coming back, a good one would wait out its 10 s.
- A client that keeps to the minimum rate is live, and enough of them are a flood.
- Two runs of 3,000 browsers a second for ten minutes were spoiled by the machine: the fleet ran up to 38 and 25 s late. In the second, 98.05% were
  accepted, and every miss came after the fleet had been over a second late.
