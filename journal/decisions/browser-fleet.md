# A fleet of browsers

## The problem
The benchmark's installs kept 2,048 connections on loopback, retried, and were punctual. Against the released build, 3,000
real browsers a second lock each other out, and the benchmark could not see it. With `--mode browser` it does: of 74,999 uploads
in 25 s, 47,999 were accepted, which is the 16,000 connections that each of the three nodes allowed.

## Where the connections live
A fleet that never closes a connection holds as many as all the nodes allow, and a process here may open 20,000 files.

| Option | |
|---|---|
| Several whole fleets, with their summaries merged | Drills record every try in one history, and the bench steers one rate. Both would need a protocol. Not built. |
| Connect in one process, and pass idle sockets to others | At 60,000/s some 12,000 are still under way, and far more when a node stalls for 30 s. Not built. |
| Child processes do all the network's work, and one fleet keeps the schedule and the counts | Kept. The sending threads, which also talk to the children, take a tenth of the fleet's CPU. |

A child takes a fixed number of uploads and is then replaced, so nobody has to count open connections. Each socket binds its
own address in 127.1.0.0/16 and leaves the port to `connect`.

## What it costs
The first profile showed P-384 arithmetic, about a tenth of the whole: by default `rustls` puts a P-384 key in every hello.
An idle connection also held 28 KB. Both are gone. The profile is now flat: the kernel 38%, P-256 10%, ML-KEM 8%, X25519 6%.
Skipping the check of the handshake's signature would save that 10%. It stayed at first, since it would catch a fault in the node's signing.

A browser cost the release build 550 to 590 µs, but on 32 cores with a load average near 200. It has not been measured on a
quiet machine.

## Making it cheap enough for the peak
At 540 µs a browser, 60,000 a second would take 32 cores. A node's arithmetic takes the same time for any key, so the fleet
now uses keys for which its own side is trivial: X25519's base point, and an ML-KEM key of zeros. That, and checking one
signature in 64, which still catches a fault in the node's signing, gave 298 µs on a saturated machine where the old fleet took
540. Writing HTTP/1.1 without `hyper` gave 250.

With link-time optimisation and cores of its own, the fleet offered 30,000 browsers a second from 6 cores at 188 µs each, and
held them up by 23 ms at the 99th percentile. So 12 cores just reach 60,000. Nearly half is the kernel. Twice as many workers
cost 206 µs, in wake-ups. A prototype with hand-written TLS on raw `epoll` took 120 µs, but would have been a second TLS client
to maintain, with no HTTP/2.

## A wrong guess: that a late fleet only adds latency
On that machine the children waited for a core three times as long as they ran. They fell up to 30 s behind, and 218,053 of
1.4 million tries got no response. That would have read as the nodes' fault. So each try carries how late the fleet was with it,
and one that gets no response after a second of that is counted against the fleet, which then fails the run in its own name.

The bench's search had a like fault, found by reading: it took the half second that uploads spend on the simulated network for a queue.

## Firefox
Firefox calls the same `optimal_chunk_length` as our default does, so only the stock task's explicit 6 was wrong, and no default
changed. Its sender stamps reports with the present, and a stock task cannot be collected until the hour ends. The test does not
fake a clock or relax the task. It gives the sender a past hour as its time precision, which rounds the present down to that hour.
Against the released build the test fails twice over: on `chunk_length`, and with that mended, on a 404 for the published URL.
