# A saturated relay kept one thread

Two of six runs at 60,000 a second through a relay had fallen to 49,000. A profile with the AVX2 kernels showed why they could: each Leader node served all of its
connections on one thread, with a second one idle. A relayed report costs that thread two ladders, or about 40 µs.

A connection moved to another worker only while it had no request half read. Once it is behind, every read ends inside one. So the connections that most needed to
move never could. 0.5.0's profile showed the same. A small upload that is still arriving has no handler and is owed no reply, so it now moves with its connection.

| Offered 70,000 a second, in turns | Uploads a second | Nodes that used both threads, in the last run |
|---|--:|--:|
| Before | 39,300, 47,800 and 38,400 | 1 of 3 |
| After | 47,200, 47,100 and 50,700 | 3 of 3 |

The host was short of cores, so neither held the rate, and runs with the portable kernels showed no clear difference. **That this was the only cause is not shown.**

The browsers' slower tail in the same figures came from the turns in which that host was busy. The quiet ones gave 78 ms, against 80 and 82.

| Also tried, by itself | CPU | |
|---|--:|---|
| Prefetching the next two connections' state, pooled | 0.99, 1.03, 1.03 and 0.90 | Dropped |
| The fleet's browsers wake every 3 ms, not 1 | 1.03, 0.95 and 0.89 of the fleet's | Kept. The nodes beside them took 1.10, 1.04 and 0.98. |

The product gained about 15 lines and lost 7.
