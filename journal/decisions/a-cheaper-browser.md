# A cheaper browser in the fleet

No run had offered 60,000 browsers a second, because a browser cost the fleet more than it cost the nodes. On a busy Zen 5
machine a process of browsers took 314 µs for each: 185 in the kernel, and about 24 each in Tokio, allocation, hashing and `rustls`.
A client in C with no cryptography took 92 there, or 126 if it slept in `epoll`.

The machine's speed drifted between runs, so each figure is the fleet's CPU over that of the same nodes in the same run.

| Change | The fleet's cost | |
|---|--:|---|
| The nodes' key schedule, a kept hash of the ML-KEM key's constant part, and a rest of 1 ms before `epoll` | 0.93 to 0.96 | The profile showed the first two, and nothing from the rest: a busy process seldom parks. |
| One loop, a heap of timers and a short TLS client, with the kept hash | 0.71 | Kept. Outside the kernel, a process went from over 100 µs to 44. |

Three quarters of what is left in a process is the kernel's.

## Why there are two clients
The fleet is also pointed at proxies and other servers, which may choose HTTP/2, another cipher or a second hello. Teaching the short
client all that would have made it a TLS library. So `rustls` stays, for any node until a handshake has shown the usual choices, and then
for one browser in 64. That is also the sample that checks the certificate and the signature, which the fleet had before.

The choice is made when a browser connects, and not when it is ordered. Otherwise each new process would send everything through `rustls`
for its first two and a half round trips, which is a tenth of its life at high rates.

The server's work must not change. So the hello is `rustls`'s own with fresh random parts, and the Finished and the request leave in
separate packets, although one write would be cheaper for both sides.
