# Overload at the door, and a balancer under a crash

**The aim.** At twice its capacity for five minutes, a cluster accepts 90% of that capacity from browsers, keeps its leaders, gives results, and is
back to normal within 10 s of its backlog's end.

Three Leader nodes shared one core, and the Helper and the fleet had others. All ran in a network namespace of their own, for the kernel's counters.
The machine had four to seven times as much work as cores, so that core's capacity drifted between 7,000 and 10,000 browsers a second.

## What was wrong, and what was not
I expected a collapse: handshakes spent on clients that have gone, and Raft starved. **Neither happens.** A worker already serves its own connections
before it accepts more. Over 95% of the connections that the kernel completed became stored reports, and no group changed its term. So I built
no shedding, no check for clients that have left, and no reserve of cores.

What was wrong is the start of an overload. A queue of 4,096 is a fifth of a second of a real node's peak, and clients that overflow it can be reset.

| Option | Verdict |
|---|---|
| Accept the excess and close it at once | Rejected on paper. TCP's own retries are a buffer of 30 s: at 1.3 times the capacity for 30 s, 98.9% were accepted. Shedding would lose 23%. |
| Drop SYNs with a socket filter while the queue is long | Rejected on paper. It would turn resets into retries, but needs a controller whose feedback is a round trip late. |
| Eight sockets at one address, on every node | Built, and wrong. My slow nodes kept each newcomer for 11 s, and a collector gives a handshake 10. **Two collections of two failed.** |
| **Two sockets for each core, and eight at most** | Kept. That is about a second of a core's handshakes. It needs no `sysctl`. |

The first socket offers to share its address only once it has it, so a second node at that address still fails to start. With four cores a side and
3,000 browsers a second, a report cost 1.02, 1.00 and 1.03 of what it had. Each socket costs a failed `accept` in most cycles.

## Five minutes at twice the capacity
This is one run. Two fleets offered 17,000 browsers a second, since one keeps only 200,000 uploads under way.

| | |
|---|---|
| Stored when just saturated, before and after | 7,350 and 7,580 a second |
| Stored under the overload | 7,980 a second; the worst 20 s had 7,310 |
| Of 5.1 million browsers | 2.52 million accepted, 2.24 million timed out, 0.33 million reset |
| Terms of the 20 groups | unchanged |
| Five collections of old batches, each on a new connection | 8.5 to 11.3 s; in another run, up to 32 s |
| A node's memory, the mean of three | at most 126 MB |
| The backlog's end | 28 s after the load's, as the last browsers gave up |
| The next 10 s, at 4,000 a second | All accepted. The p99 was 582 ms, with entries slow before and after too, and 162 ms after another run. |

Kept connections needed no change: offered 90,000 uploads a second on 12,000 of them, that core stored 32,000 to 36,000, and refused none.

**Not measured.** The kernel dropped 135,000 packets a second, and on loopback the clients' cores paid for that. On a network the node's would.

**Still open.** A browser that is never served gets no 503, since that takes the handshake that the node has no time for. `overload-resets-browsers --all-answered`
now passes its first round. A release build nearly passed the last, beside 16 busy programs, so it has a further one with 64.

## The manual's haproxy file
It had no `option redispatch`, so haproxy tried a dead node three times more, until its checks had failed 6 s later. One node of three was killed
under 1,000 browsers a second, three times with each file:

| Of 15,000 | Failed |
|---|---|
| The old file | 1,986; 1,738; 2,020 |
| The new one | 60; 76; 75 |

What is left was on its way to that node: a fifth of a second of its share. Only a proxy that ends TLS could send those again. I left out
`observe layer4`, which would notice a crash sooner, because under overload it could mark every node as down. A rolling restart failed none of 3,778 browsers.
`balancer-rides-out-a-crash` runs the manual's own text.
