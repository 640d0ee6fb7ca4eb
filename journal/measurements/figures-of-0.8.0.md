# The figures of 0.8.0

The work and the judgements are a model's. **All six aims for CPU are missed.** A report costs the same as in 0.7.0 without IFMA, and about 0.95
of that with it, where 0.60 to 0.85 was wanted. A small pool now keeps up. At 60,000 a second, p99 stayed under 100 ms and every node under 400 MB.

## Against 0.7.0, in turns

Release builds of f3045f90 and 020f20ca ran `tools/figures/loads.py` in turns, under the newer fleet. The machine was a virtual AMD EPYC with 32 cores
and no IFMA, and ran nothing else. Its cores waited under 1 s in all for the host in each of the first five turns, and 126 s in the last, which also ran the next section's pairs.
Every total was exact.

| Load | 0.7.0's CPU, µs | New | The turns' ratios | 0.7.0's p99, ms | New | 0.7.0's largest node, MB | New |
|---|--:|--:|--:|--:|--:|--:|--:|
| Bulk | 48.3, 55.9, 56.3 | 57.4, 57.9, 52.9 | 1.19, 1.04, 0.94 | 35, 40, 39 | 42, 41, 38 | 164, 163, 155 | 172, 166, 163 |
| HTTP/2 | 63.9, 85.2, 68.0 | 69.8, 75.1, 63.6 | 1.09, 0.88, 0.94 | 31, 35, 30 | 31, 34, 31 | 165, 159, 169 | 170, 172, 174 |
| Relay | 82.1, 83.8, 89.6 | 84.1, 93.4, 80.8 | 1.02, 1.11, 0.90 | 2,834; 84; 63 | 50, 77, 37 | 179, 167, 171 | 169, 173, 177 |
| Pooled and uneven | 81.8, 86.3, 86.5 | 84.7, 93.3, 78.1 | 1.04, 1.08, 0.90 | 36, 58, 55 | 41, 83, 37 | 201, 184, 188 | 194, 204, 195 |
| Pooled, 3,000/s | 144.0, 160.7, 153.7 | 140.0, 143.7, 138.7 | 0.97, 0.89, 0.90 | 40, 41, 40 | 40, 40, 40 | 71, 70, 74 | 82, 78, 80 |
| Browsers | 189.6, 194.6, 188.0 | 180.2, 182.2, 183.7 | 0.95, 0.94, 0.98 | 97, 103, 92 | 95, 91, 92 | 117, 121, 113 | 127, 123, 119 |
| Browsers, `narrow_handshake` | 171.5, 186.3, 180.3 | 173.4, 154.9, 172.8 | 1.01, 0.83, 0.96 | 86, 91, 87 | 93, 85, 91 | 114, 112, 114 | 127, 117, 124 |
| Small pool | 185.5, 209.8, 175.3 | 204.3, 229.4, 221.6 | 1.10, 1.09, 1.26 | 3,047; 3,326; 3,047 | 118, 117, 108 | 65, 63, 66 | 75, 75, 71 |

0.7.0 took only 1,900 of the small pool's 2,550 a second, and fell behind in its first run with a relay. An earlier set was of f2b0c81f, while the host was busier:

| Load | 0.7.0's CPU, µs | New | The turns' ratios | 0.7.0's p99, ms | New | 0.7.0's largest node, MB | New |
|---|--:|--:|--:|--:|--:|--:|--:|
| Bulk | 57.9, 61.4, 57.4 | 59.8, 63.9, 51.4 | 1.03, 1.04, 0.90 | 40, 41, 38 | 48, 42, 37 | 173, 156, 162 | 173, 171, 167 |
| HTTP/2 | 75.6, 80.9, 72.2 | 67.9, 78.3, 69.4 | 0.90, 0.97, 0.96 | 30, 40, 30 | 33, 33, 31 | 162, 166, 160 | 176, 171, 173 |
| Relay | 83.9, 98.2, 104.6 | 79.2, 96.8, 83.0 | 0.94, 0.99, 0.79 | 48, 100, 188 | 93, 90, 49 | 161, 169, 237 | 168, 183, 176 |
| Pooled and uneven | 98.7, 84.3, 102.7 | 79.9, 91.4, 83.3 | 0.81, 1.08, 0.81 | 91, 50, 188 | 60, 61, 38 | 226, 190, 268 | 200, 212, 198 |
| Pooled, 3,000/s | 173.7, 131.0, 169.7 | 142.3, 160.0, 177.7 | 0.82, 1.22, 1.05 | 47, 40, 41 | 40, 40, 42 | 72, 71, 73 | 81, 80, 80 |
| Browsers | 219.2, 170.4, 224.0 | 210.8, 181.0, 223.0 | 0.96, 1.06, 1.00 | 110, 101, 115 | 103, 89, 117 | 118, 128, 118 | 125, 119, 123 |
| Browsers, `narrow_handshake` | 189.6, 166.8, 201.7 | 191.6, 159.0, 205.1 | 1.01, 0.95, 1.02 | 93, 87, 102 | 99, 89, 109 | 108, 113, 108 | 120, 120, 122 |
| Small pool | 219.2, 189.0, 192.9 | 269.4, 192.2, 266.3 | 1.23, 1.02, 1.38 | 3,260; 3,129; 3,162 | 99, 147, 102 | 66, 62, 68 | 74, 74, 71 |

One build's own runs differ by up to a third, so turns cannot show a gain of a twentieth. This set's medians suggested 0.85 for the relay and the uneven load, and neither came back.

## Against 0.7.0, at the same moment

`bench --against` gave each side 8 cores. Without IFMA, it ran 020f20ca on that EPYC at the aims' rates. With IFMA, it ran f2b0c81f's code on an Emerald Rapids at a load
average of 100 to 210 on 32 cores, and at half of those rates, but for 3,000/s. No quiet machine with IFMA was to be had. A star marks a pair in which a side did not sustain its rate. Every total was exact.

| CPU, new over old | Aim | Without IFMA | With IFMA |
|---|--:|---|---|
| Bulk, 60,000/s | 0.75 | 1.01, 0.98, 1.01 | 0.98\*, 0.93, 0.94, 0.95 |
| HTTP/2, 60,000/s | 0.65 | 0.99, 1.00, 0.98 | 0.94, 0.90, 0.97, 0.96 |
| Relay, 60,000/s | 0.65 | 0.99, 0.99, 0.99 | 0.95, 0.93\*, 1.06\*, 0.93 |
| Pooled and uneven, 60,000/s | 0.75 | 0.99, 0.99, 0.99 | 0.98\*, 1.03\*, 1.07\*, 0.93\* |
| Pooled, 3,000/s | 0.60 | 1.00, 1.03, 1.02 | 1.01, 0.93, 1.00, 0.94 |
| Browsers, 25,000/s | 0.85 | 1.02, 1.01, 1.00 | 0.94, 0.98, 0.99\*, 0.99 |
| With `narrow_handshake`, beside 0.7.0 without it | 0.65 | 0.91, 0.91, 0.89 | 0.89, 0.92\*, 0.90\*, 0.87\* |

## Why prototypes did better

Prototypes on 0.7.0 had given 0.84 in bulk and 0.73 over HTTP/2, so a new cost was suspected of hiding their gain. But most of what they did was never taken in.

| Change | Alone, with IFMA | In 0.8.0 |
|---|--:|---|
| The ladder's limbs of 52 bits | 0.95 | Yes |
| Huge pages | 0.955 | Yes |
| Bodies on two nodes of three | 0.96 | No: losing two machines would lose more reports. |
| Fewer copies | 0.975 | No: it read uninitialised memory. |
| Periods of 33 ms at every rate, over HTTP/2 | 0.865 | No: it doubles an upload's wait. |

The first four multiply to 0.85, and all five to 0.73, as the prototypes measured. The two that were taken give 0.91, against the 0.95 measured above with IFMA.
That last gap is [not explained](../decisions/kept-pages.md#against-070).

## What binds each load

The profiles are of f2b0c81f's code on the busy Emerald Rapids, and [the manual](../../docs/reference/performance.md#where-the-time-goes) has their rows. The relay's, the uneven load's and
the browsers' runs fell behind their rates. **The floors are estimates,** added up from parts:

- 10.6 µs for a report's multiplications, by the example `floors` of the `crypto` crate. It is too low for this core, where the ladder's other instructions share their two ports.
- 4 µs for three copies' links and disks, and 10 for a socket's read and write, [both timed in C](what-stops-the-engine.md#the-parts) on a Zen 5.
- About 4 µs for a relay's third ladder, and about 50 for [a browser's packets](where-a-browser-s-time-goes.md) and its handshake's arithmetic.

| Load | µs | Floor | What binds it |
|---|--:|--:|---|
| Bulk | 31 | 15 | Vector arithmetic is 16, and its ladders are [at their ports' limit](../decisions/ladder.md#limbs-of-52-bits-on-intel). Ciphers, copies and the kernel are 9, and grow with the three copies' bytes. |
| HTTP/2 | 39 | 15 | The same, and 8 more for one request a report, spread over frames, sockets and the runtime. |
| Relay | 52 | 19 | Arithmetic is 25, with the third ladder. |
| Pooled and uneven | 54 | 25 | Arithmetic is 18, and sockets 11, which is about their floor. |
| Pooled, 3,000/s | 103 | 25 | Raft, Tokio and wake-ups are 40. An entry costs as much with few reports as with many, so only longer waits would share it out. |
| Browsers | 144 | 65 | The kernel is 35 and arithmetic 32. `rustls`, its hashing and allocation are most of another 48. |

In the row of Raft, Tokio and the rest, no function has over 2% of any load's samples. So the profiles show no plain gain, and no code was changed.

## Against the first version

03869b1 and d936e05b ran in turns on an EPYC as above, each under its own `bench`. Rates were 30,000/s unless named. Pools had 2,048 connections, and no report was late.
The cores waited 56 and 92 s for the host in the last two turns, and 621 s in the new build's second, which also ran the loads of the next section. Every total was exact.

| Load | 0.1.0's CPU, µs | New | The turns' ratios | 0.1.0's p99, ms | New | 0.1.0's largest node, MB | New |
|---|--:|--:|--:|--:|--:|--:|--:|
| Bulk | 118.0, 89.6, 130.8 | 65.4, 60.4, 68.5 | 0.55, 0.67, 0.52 | 13, 12, 22 | 46, 46, 48 | 86, 85, 87 | 121, 131, 128 |
| HTTP/2 | 172.2, 158.3, 177.9 | 79.8, 80.6, 97.4 | 0.46, 0.51, 0.55 | 23, 22, 54 | 30, 30, 36 | 84, 86, 89 | 125, 129, 132 |
| Pooled and uneven | 133.2, 135.6, 167.6 | 94.3, 93.3, 115.1 | 0.71, 0.69, 0.69 | 23, 21, 32 | 34, 35, 43 | 98, 98, 97 | 125, 141, 132 |
| Pooled, 3,000/s | 469.3, 460.3, 590.7 | 128.3, 153.0, 167.0 | 0.27, 0.33, 0.28 | 11, 11, 13 | 39, 41, 41 | 45, 45, 45 | 78, 79, 72 |
| Bulk, the highest rate | 88.8, 78.9, 101.9 | 51.2, 51.8, 56.3 | 0.58, 0.66, 0.55 | 147, 78, 81 | 350, 332, 918 | 207, 214, 171 | 419, 404, 420 |

The highest rates were 71,482; 79,671; 55,535 a second, and now 134,534; 122,553; 106,791.

## Pings and long reports

These are of d936e05b alone, in the same turns. Pings and long reports had 4 cores, and three loads ran side by side, as did the two of separate reports. In the second turn four
loads did not sustain their rates. Every total was exact.

| Load | CPU a report, µs | p99, ms | Largest node, MB |
|---|--:|--:|--:|
| Bulk with five copies, 60,000/s, alone on 8 cores | 66, 66, 84 | 65, 48, 134 | 166, 161, 211 |
| Separate reports of 50 tasks over HTTP/2, 20,000/s | 103, 140, 105 | 52; 2,294; 37 | 140, 183, 138 |
| The same from browsers, 10,000/s | 253, 327, 267 | 130; 1,196; 147 | 128, 136, 146 |
| Pings over HTTP/2, 3,000/s | 465, 609, 549 | 88, 259, 84 | 130, 149, 143 |
| The same in 800 uneven slices | 546, 711, 615 | 100; 2,540; 142 | 512, 519, 499 |
| Pings from browsers, 3,000/s | 561, 761, 618 | 78; 2,376; 86 | 125, 235, 146 |
| Histogram(2500) singly, 600/s | 1,192; 1,717; 1,577 | 165, 171, 99 | 101, 98, 95 |
| The same in bulk | 820; 1,230; 948 | 53, 175, 47 | 95, 100, 91 |

Both aims were 1.3. Slices cost 1.17, 1.17 and 1.12 times one task, which meets it. Single uploads cost 1.45, 1.40 and 1.66 times bulk, which does not.

## Many tasks

The manual's rows for 30,000 tasks are three runs of a branch just before 04535baf, whose fleet shared the nodes' 8 cores.
[Memory](../decisions/memory-of-many-tasks.md) and [rounds](../decisions/rounds-on-their-own-threads.md) have entries of their own.
These are `bench --round --mode http2 --cores 8 --many-tasks 10000`, in turns on a quiet EPYC. Every total was exact.

| | 0.7.0 | 4ec5a25f |
|---|--:|--:|
| The round, s | 10.6, 10.6, 10.3 | 3.5, 3.8, 4.5 |
| CPU a batch, ms | 3.19, 3.34, 3.54 | 1.41, 1.44, 1.40 |
| A lone collector's wait meanwhile, s | 5.1, 5.4, 5.3 | 2.1, 2.1, 2.1 |
| Uploads' p99 meanwhile, ms | 141, 107, 150 | 109, 111, 111 |
| Largest node, MB | 539, 534, 555 | 477, 461, 485 |

With 101,500 tasks of 200 partners, 4ec5a25f ran three rounds of about 100,000 batches on one pair of clusters, once. An earlier run of 3654cc2f took 33.6 s and 2.4 GB with no fault.

| Fault | The round, s | A lone collector, s | Uploads' p99, ms | Largest node so far, GB |
|---|--:|--:|--:|--:|
| None | 30.0 | 2.5 | 127 | 1.8 |
| The node that drives it is killed | 36.5 | 7.5 | 222 | 2.3 |
| The leader of the Helper's control is paused | 26.5 | 13.6 | 131 | 2.3 |

## With IFMA, on a quiet machine

`bench --against` ran 020f20ca beside 0.7.0 on the Emerald Rapids with nothing else running, on 8 cores each, for three pairs of 10 s. Every total was exact.

| Load | Aim | CPU, new over old | New, µs | p99, ms |
|---|--:|---|---|---|
| Bulk, 60,000/s | 0.75 | 0.96, 0.96, 0.95 | 36.1, 38.0, 38.3 | 42, 92, 47 |
| HTTP/2, 60,000/s | 0.65 | 0.96, 0.95, 0.96 | 50.6, 49.9, 52.5 | 31, 59, 34 |
| Pooled, 3,000/s | 0.60 | 1.00, 1.01, 0.99 | 152, 158, 147 | 39, 39, 39 |

So the busy machine hid no gain. The other loads were not run here.
