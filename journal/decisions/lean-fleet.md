# A lean fleet, in several processes

**Problem.** A thousand nodes on 8 cores reply in about 0.6 s, so 60,000 uploads a second need some 40,000 connections. One
process may hold 20,000 files on the test machines. The fleet also shares those cores, and took a third of them.

## Where its time went
At 60,000 a second on a busy Zen 5 virtual machine (yardstick 297 µs), a report cost the fleet 49 µs: 19 in the kernel, 15 to make
it, and 14.5 in sending's own code. About 8 of the last were tasks, timers and wakers. None of those does much. But a reply comes
thousands of uploads after its request, and each of them is by then a cache miss.

So a first try on a kept connection now has no task. It is parked with its connection, and one loop polls all sockets at
intervals. An upload gets a task only if it must wait for something else: a new connection, a simulated network, another try or a
repeat. Both kinds use the same sockets and the same bookkeeping. A prototype had the loop as a second path beside the first,
which left out observers and repeats, so the story could not have used it.

| In turns, 0.3.0's nodes on 4 other cores, yardstick 276 to 293 µs | Before | After |
|---|--:|--:|
| The fleet's µs a report at 60,000 a second, in two pairs | 58.0; 52.7 | 51.6; 46.5 |

The nodes were saturated in these runs, so 19 to 93% of uploads waited for a connection, and at that time had a task all the same.

## Which part goes into other processes
| Option | |
|---|---|
| Children only hold the connections, as for browsers | Every report would be copied through a socket, and wake two processes. Not built. |
| Children are whole fleets, each for some of the nodes (the prototype) | No failover between the parts, no steering of the rate, and percentiles that cannot be added up. |
| **Children run some of the workers** | Built. Workers already share nothing but the rate. A child sends its counts every 20 ms, and its histograms add up exactly. |

An observer now sees plain data, so that a drill's history can be fed from the children too.

## The benchmark's two false readings
- **"The fleet was the limit"** whenever a tenth of the uploads waited for a connection. But they always do once the nodes are
  saturated: both "before" runs above said it, with the nodes' cores full. It now first asks whether those cores had time to spare.
  That is read from the kernel's idle time, and not from the nodes' CPU as in a prototype, so it also holds when the fleet shares them.
- **Network bytes** were those of the whole loopback interface, other programs' included. They are now the kernel's counts for the
  sockets between the nodes. The fleet's own are left out, since its connections have closed by the end, and counting them
  as they close would cost a system call for each browser. At 60,000 a second that is 4,100 bytes a report, where the interface carried 6,300.
  A connection between nodes that closes during the run is missed too. In ten minutes on a thousand nodes, whose shared lanes change, it read 1,100 where a minute reads 5,400.

A third turned up later. With short reports in bulk, the search steered itself down to 220 a second on idle cores, with 0.3.0's nodes too. A slow stream's reports wait
for their jobs to fill, for about the two seconds of queue that the throttle aims for. Aiming for three seconds on idle cores passed a test against a model, but still settled at 617 a second on real nodes.
So the rate now simply grows while the cores are under half busy and nothing waits long. That run then reached 220,000 a second, with the cores full.
