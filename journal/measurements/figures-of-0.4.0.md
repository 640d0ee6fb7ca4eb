# The figures of 0.4.0

[Performance](../../docs/reference/performance.md) has the method and the summary. This page has every run, the targets that were set before the
work began, and what got worse. The measuring and this account are a model's.

The nodes were those of `453324c` and of 0.3.0 (`50255ff`), in turns, under `453324c`'s fleet. Rows marked "mended search" used `65ba673`
for the fleet and the new nodes. Between those commits the nodes changed only in a bound on stalled HTTP/2 clients. Every run that has a result
ended in an exact collection, with every upload accepted at the first try.

## Against the targets
Ratios are of the median CPU a report to 0.3.0's. The targets were set for 8 Zen 5 cores with a yardstick of at most 190 µs. No such machine
was to be had with cores to spare for a fleet, so the Zen 5 runs gave the nodes 4 slower cores. The Zen 3 has only AVX2.

| | Target | Zen 5 | Target with AVX2 | Zen 3 | Zen 5 with AVX2 | |
|---|--:|--:|--:|--:|--:|---|
| Browsers, 22,000/s | 0.68 | 0.71 at 12,000/s | 0.80 | 0.67 | | met with AVX2; narrowly missed, at a lower rate, without |
| Browsers, 3,000/s | 0.70 | 0.66 | | 0.70 | | met; p99 was 1 ms worse on the Zen 3 |
| Pooled, saturated | 0.75 | 0.84; 0.80 under DAP-09 | 0.85 | 0.86 | 0.79 | missed; about met with AVX2 |
| HTTP/2, saturated | 0.62 | 0.75 | 0.75 | 0.84 | | missed |
| HTTP/2, 1,000 connections | 0.75 | 1.01 | | | | missed |
| Oblivious, saturated | 0.55 | 0.72; 0.70 under DAP-09 | 0.72 | 0.83 | | missed |
| Bulk, saturated | 0.70 | 0.82 | 0.80 | 0.86 | 0.78 | missed; met with AVX2 on one of two machines |
| Count; SumVec(1,000) | 0.75 | 0.87; 0.80 | | | | missed |
| Pooled, 3,000/s | 0.70 | 0.72 | | 0.75 | | narrowly missed; p99 no worse |

- **60,000 browsers a second on 8 cores for ten minutes** was not reached. Fourteen Zen 3 cores took that rate for 10 s, with a p99 of 153 ms where 100 was wanted.
  Eight took 36,000. On the Zen 5, 132 to 152 µs at 22,000 a second would be 7.9 to 9.1 cores at the peak, with nothing to spare.
- **A relay's 60,000 a second on 3 cores** was sustained, where 0.3.0 failed twice in three. But the cores were full, and p99 was 569 to 770 ms where 50 was wanted.
- A report costs 0.18 of what it did in the first version.
- Slow disks, a thousand nodes and backlogs were measured with their changes: see [the shared log](../decisions/shared-log.md), [the pace](../decisions/gradual-pace.md),
  [the peak on a thousand nodes](a-thousand-at-the-peak.md) and [draining](../decisions/draining-by-blocks.md).

**Most of the gain at saturation is the Helper's.** On machine A its share of a bulk report fell by three tenths, and the Leader's by a tenth. A pooled report's socket
alone costs the kernel 18 µs of 60, and no change touched that. At a fixed rate the gains on the Zen 3 are larger than at saturation. The likely reason is that a
saturated 0.3.0 already had large entries and few wake-ups.

## What got worse
- **0.3.0's own `bench --binary` can collapse against the new nodes.** In bulk with no `--rate`, on 4 slow cores with AVX2, it settled at 400 and 28,800 a
  second, against 47,000 and 51,000 for its own nodes. The same search in the new fleet settled at about 600 twice in three. The [mended search](../decisions/lean-fleet.md) did not in three runs. Why the
  new nodes set it off sooner was not found. With Count it collapses against either build.
- In single tries with IFMA, 0.3.0's `bench` ran against the new nodes in all six modes, with exact totals. It mostly left them less busy than its own, so its rates were 0.89 to 1.34 of theirs.
- **Memory.** The largest node is up to a quarter larger at saturation, and half as large again in bulk with AVX2 on a Zen 5, where a fifth was allowed. Under browsers it is 17 to 28% larger.
- **HTTP/2 on 1,000 connections** gained nothing at saturation. The Leader was dearer in all three pairs, and p99 was 0.7 to 1.1 s against 0.5 to 0.7.
- At 3,000 a second pooled, the nodes write 9.5 KB a report against 8.0, and send each other 4.4 KB against 3.5.
- The Leader spends more CPU when it is short of disk operations or of cores: see [the pace](../decisions/gradual-pace.md).

## What to distrust
- One build's cost differed by up to a half between runs on one machine, and the yardstick, which is taken once before a run, does not follow it well. Single pairs
  range from 0.61 to 1.07 for one load. Trust a ratio to about 0.1.
- A rate counts the second or so in which the last job waits and drains, so a run of 10 s reads 5 to 18% under what was offered.
- Two tries at profiling HTTP/2 and the relay fell into a time when D's host took its cores, and read 78 to 153 µs. The page's profiles of those two are from A, and the others from D.
- The release build keeps no frame pointers, so samples were sorted by thread, system call and innermost function. In bulk, serving runs on the runtime's thread, and so counts with Raft and the links.
- The floor programs varied too, in four runs on D: 10.1 to 15.6 µs for a kept connection, 39.5 to 48.2 for a new one, 0.16 to 0.24 to send a KB, 0.07 to 0.23 to write one, and 0.020 to 0.029 for a look-up.

## Every run
Runs are listed in their order. A load with no rate was saturated. Latency is above the network's delay, and MB is the largest node's peak. A star marks a run that was not sustained.
The Zen 5 runs gave the nodes 4 cores of 8, and lasted 10 or 15 s.

### Zen 3, 8 cores of 32, 10 s
The two runs at 3,000/s went at the same time, on separate halves of the machine.

| Load | Nodes | Yardstick | Thousand reports/s | µs a report | Of that, the Helper | p50, ms | p99, ms | MB | Ratio |
|---|---|---|---|---|---|---|---|---|--:|
| Pooled | 0.3.0 | 232, 236, 244 | 77.4, 72.6, 63.3 | 84.7, 84.0, 99.8 | 27.9, 28.7, 34.8 | 71, 69, 77 | 403, 348, 248 | 324, 326, 308 |  |
|  | Now | 349, 250, 245 | 68.3, 87.4, 73.6 | 72.6, 72.8, 80.3 | 21.6, 22.2, 23.8 | 17, 26, 23 | 228, 239, 115 | 373, 375, 329 | 0.86 |
| Bulk | 0.3.0 | 238, 235, 300 | 99.8, 115.8, 81.7 | 65.3, 57.1, 76.7 | 27.5, 24.0, 32.4 | 17, 22, 16 | 285, 201, 152 | 349, 470, 323 |  |
|  | Now | 241, 232, 377 | 117.0, 93.9, 83.2 | 52.9, 56.1, 59.7 | 21.9, 23.3, 23.5 | 12, 10, 8 | 91, 189, 160 | 503, 435, 363 | 0.86 |
| HTTP/2 | 0.3.0 | 256, 231, 241 | 72.8, 87.7, 59.1 | 83.9, 73.0, 101.5 | 29.1, 25.5, 35.7 | 44, 43, 41 | 198, 195, 169 | 335, 353, 328 |  |
|  | Now | 239, 230, 244 | 103.6, 89.3, 90.7 | 63.3, 71.7, 70.8 | 20.2, 22.4, 22.6 | 17, 14, 14 | 313, 175, 90 | 410, 390, 380 | 0.84 |
| Oblivious | 0.3.0 | 238, 237, 239 | 58.4, 66.8, 43.8 | 106.5, 94.9, 136.7 | 29.3, 25.3, 37.3 | 65, 67, 54 | 565, 393, 307 | 322, 334, 240 |  |
|  | Now | 235, 230, 253 | 74.8, 73.0, 79.9 | 88.2, 89.7, 78.3 | 20.2, 22.0, 19.1 | 14, 24, 19 | 256, 557, 287 | 321, 351, 359 | 0.83 |
| Pooled, 60,000/s | 0.3.0 | 237, 260, 391 | 55.1, 53.2, 55.3 | 97.3, 80.6, 105.7 | 33.0, 25.7, 34.8 | 17, 15, 24 | 44, 69, 66 | 186, 183, 189 |  |
|  | Now | 258, 234, 239 | 56.0, 56.8, 55.0 | 71.2, 72.0, 69.7 | 20.9, 20.7, 19.7 | 12, 12, 12 | 22, 23, 23 | 195, 193, 201 | 0.73 |
| Bulk, 100,000/s | 0.3.0 | 296, 233, 247 | 93.6, 92.5, 87.9 | 66.1, 61.2, 71.0 | 28.2, 25.5, 29.4 | 9, 8, 18 | 68, 48, 198 | 257, 254, 312 |  |
|  | Now | 244, 249, 232 | 94.9, 93.8, 94.7 | 51.0, 45.6, 50.6 | 20.6, 17.8, 19.7 | 5, 5, 6 | 21, 19, 55 | 254, 245, 254 | 0.77 |
| Browsers, 3,000/s | 0.3.0 | 366, 229, 257 | 2.6, 2.6, 2.6 | 342.0, 326.0, 414.7 | 50.3, 43.7, 59.7 | 33, 33, 35 | 56, 53, 56 | 51, 51, 51 |  |
|  | Now | 235, 235, 231 | 2.6, 2.6, 2.5 | 251.7, 230.3, 240.3 | 35.7, 32.3, 34.0 | 35, 34, 34 | 57, 54, 58 | 61, 61, 59 | 0.70 |
| Pooled, 3,000/s | 0.3.0 | 236, 232, 235 | 2.9, 2.8, 2.8 | 240.7, 235.0, 309.7 | 48.0, 43.7, 52.7 | 8, 8, 8 | 14, 16, 15 | 73, 73, 73 |  |
|  | Now | 233, 229, 230 | 2.8, 2.8, 2.9 | 181.7, 164.0, 196.7 | 37.7, 29.7, 34.7 | 7, 7, 8 | 15, 14, 17 | 69, 70, 72 | 0.75 |
| Browsers, 22,000/s | 0.3.0 | 256, 234, 250 | 18.0, 18.3, 18.1 | 283.1, 269.6, 288.5 | 38.3, 39.2, 40.0 | 55, 51, 54 | 106, 99, 108 | 107, 101, 103 |  |
|  | Now | 352, 386, 239 | 18.3, 18.5, 18.4 | 189.6, 195.0, 181.8 | 24.4, 25.0, 22.9 | 44, 44, 43 | 80, 72, 76 | 121, 118, 121 | 0.67 |
| Browsers, 36,000/s | Now | 243 | 30.0 | 192.3 | 23.0 | 58 | 99 | 157 |  |
| Browsers, 60,000/s, 14 cores | Now | 333 | 49.1 | 201.2 | 25.1 | 80 | 153 | 209 |  |
| Oblivious, 60,000/s | Now | 240 | 56.1 | 103.1 | 21.5 | 9 | 34 | 197 |  |

### Zen 5 A
The first pooled run of 0.3.0 began while a trial run was ending, so a fourth pair was added, 20 minutes later.

| Load | Nodes | Yardstick | Thousand reports/s | µs a report | Of that, the Helper | p50, ms | p99, ms | MB | Ratio |
|---|---|---|---|---|---|---|---|---|--:|
| Pooled | 0.3.0 | 326, 335, 346, 298 | 47.0, 49.6, 49.4, 65.7 | 71.7, 69.4, 71.1, 52.8 | 18.4, 17.8, 19.2, 13.3 | 101, 103, 117, 106 | 276, 373, 285, 406 | 215, 235, 246, 293 |  |
|  | Now | 360, 310, 333, 247 | 52.2, 58.6, 56.0, 65.9 | 62.0, 59.5, 58.0, 54.8 | 12.0, 11.9, 11.2, 11.6 | 48, 63, 51, 58 | 311, 375, 251, 350 | 254, 275, 266, 313 | 0.84 |
| Bulk | 0.3.0 | 337, 317, 352 | 79.5, 85.7, 77.9 | 40.7, 39.2, 42.9 | 15.5, 15.1, 16.0 | 29, 33, 26 | 553, 330, 328 | 352, 340, 322 |  |
|  | Now | 358, 265, 345 | 86.1, 87.2, 86.7 | 33.2, 34.6, 33.2 | 10.5, 11.1, 11.1 | 20, 15, 14 | 381, 270, 457 | 396, 389, 409 | 0.82 |
| Bulk, AVX2 | 0.3.0 | 314, 330, 328 | 42.7, 42.9, 41.6 | 84.3, 84.1, 85.9 | 36.5, 36.6, 37.2 | 14, 13, 15 | 106, 110, 173 | 201, 202, 206 |  |
|  | Now | 368, 337, 320 | 0.6, 40.1, 0.7 | 307.4, 67.0, 338.5 | 111.0, 25.8, 120.0 | 9, 9, 10 | 12, 148, 14 | 68, 246, 77 |  |
| Pooled, DAP-09 | 0.3.0 | 346, 326, 306 | 47.3, 46.7, 50.6 | 71.2, 71.4, 68.1 | 18.8, 18.5, 18.2 | 105, 95, 111 | 317, 285, 319 | 208, 217, 235 |  |
|  | Now | 302, 309, 329 | 57.4, 55.4, 61.5 | 59.2, 57.0, 54.8 | 11.4, 10.6, 10.4 | 53, 45, 55 | 283, 309, 328 | 263, 276, 273 | 0.80 |
| Bulk, 80,000/s | 0.3.0 | 212, 210, 313 | 71.5, 74.3, 76.0 | 31.4, 28.2, 36.5 | 11.0, 10.1, 12.8 | 5, 4, 7 | 49, 33, 56 | 159, 164, 168 |  |
|  | Now | 236, 208, 300 | 76.2, 73.7, 75.0 | 19.2, 30.2, 28.8 | 6.1, 8.9, 8.6 | 4, 5, 5 | 10, 22, 17 | 202, 175, 175 | 0.92 |
| Oblivious, DAP-09 | 0.3.0 | 320, 308, 198 | 53.8, 53.4, 58.2 | 65.5, 64.4, 59.0 | 15.1, 15.0, 13.1 | 93, 80, 94 | 684, 750, 561 | 267, 280, 293 |  |
|  | Now | 294, 179, 261 | 70.7, 78.6, 76.8 | 49.4, 43.1, 45.1 | 9.2, 8.2, 8.7 | 90, 59, 107 | 465, 627, 487 | 273, 324, 288 | 0.70 |

### Zen 5 B
The host took this machine's cores away for minutes during the DAP-09 runs, of both builds. They were repeated here, where the first run of the new nodes was slow again, and then on A, whose host took nothing.

| Load | Nodes | Yardstick | Thousand reports/s | µs a report | Of that, the Helper | p50, ms | p99, ms | MB | Ratio |
|---|---|---|---|---|---|---|---|---|--:|
| HTTP/2 | 0.3.0 | 260, 184, 203 | 77.3, 91.3, 74.8 | 41.7, 36.9, 40.5 | 12.0, 10.6, 10.9 | 69, 92, 75 | 502, 602, 367 | 333, 350, 339 |  |
|  | Now | 189, 195, 195 | 104.4, 92.4, 103.6 | 29.3, 34.1, 30.5 | 7.2, 8.0, 7.3 | 71, 84, 70 | 737, 446, 471 | 397, 353, 398 | 0.75 |
| Oblivious | 0.3.0 | 185, 183, 210 | 56.3, 87.2, 74.2 | 57.3, 38.1, 45.7 | 13.4, 8.3, 10.0 | 102, 88, 83 | 578, 872, 836 | 288, 299, 300 |  |
|  | Now | 208, 219, 259 | 78.1, 98.4, 106.7 | 39.3, 32.9, 31.0 | 7.9, 7.0, 6.5 | 85, 96, 119 | 475, 778, 569 | 326, 338, 354 | 0.72 |
| HTTP/2, 1,000 connections | 0.3.0 | 171, 250, 170 | 100.6, 91.6, 89.2 | 35.6, 38.1, 40.6 | 8.6, 9.1, 9.7 | 122, 121, 101 | 598, 522, 659 | 434, 353, 367 |  |
|  | Now | 168, 233, 208 | 103.2, 84.7, 48.1 | 33.7, 38.5, 56.1 | 6.3, 6.7, 9.4 | 113, 108, 70 | 1065, 1098, 696 | 384, 310, 226 | 1.01 |
| Oblivious, DAP-09 | 0.3.0 | 300, 286, 304 | 45.2, 10.8, 12.1 | 63.5, 132.2, 125.8 | 15.2, 31.7, 33.3 | 91, 52, 62 | 610, 172, 299 | 221, 104, 122 |  |
|  | Now | 310, 300, 308 | 8.4, 2.2, 31.1 | 135.4, 369.1, 70.8 | 20.1, 43.7, 10.4 | 36, 26, 22 | 319, 134, 188 | 116, 76, 203 |  |
| Oblivious, DAP-09, later | 0.3.0 | 309, 303, 295 | 43.6, 35.2, 62.0 | 64.6, 69.9, 53.8 | 15.8, 15.1, 12.5 | 104, 52, 97 | 643, 473, 831 | 232, 212, 293 |  |
|  | Now | 296, 278, 323 | 16.9, 84.8, 80.1 | 88.1, 38.3, 40.5 | 13.7, 8.1, 8.2 | 38, 92, 89 | 152, 532, 557 | 137, 316, 299 | 0.63 |

### Zen 5 C
"First" is `eba79d3`, the first version that did the whole job. The pooled run at 60,000/s shared all 8 cores with its fleet.

| Load | Nodes | Yardstick | Thousand reports/s | µs a report | Of that, the Helper | p50, ms | p99, ms | MB | Ratio |
|---|---|---|---|---|---|---|---|---|--:|
| Pooled, 3,000/s | 0.3.0 | 461, 379, 369 | 2.8, 2.9, 2.8 | 289.3, 273.6, 245.1 | 35.6, 33.3, 33.1 | 9, 9, 8 | 15, 15, 14 | 73, 73, 73 |  |
|  | Now | 374, 374, 487 | 2.9, 2.9, 2.7 | 206.9, 188.9, 196.2 | 26.9, 24.7, 26.0 | 8, 8, 8 | 14, 13, 13 | 72, 74, 72 | 0.72 |
| Pooled, 60,000/s | 0.3.0 | 267, 291, 373 | 55.6, 56.8, 54.6 | 70.3, 62.1, 67.3 | 17.3, 14.9, 16.1 | 38, 20, 31 | 209, 65, 140 | 200, 191, 195 |  |
|  | Now | 359, 360, 482 | 54.7, 56.9, 57.1 | 58.2, 56.6, 57.0 | 11.9, 11.2, 11.2 | 14, 13, 14 | 41, 38, 32 | 217, 214, 203 | 0.85 |
| Uneven, 30,000/s | 0.3.0 | 478, 299, 306 | 26.9, 27.0, 27.0 | 86.0, 82.8, 85.1 | 20.1, 19.0, 19.0 | 12, 12, 12 | 41, 28, 36 | 135, 133, 135 |  |
|  | Now | 366, 357, 361 | 27.0, 27.1, 27.1 | 74.5, 76.3, 64.8 | 13.4, 13.4, 11.7 | 10, 11, 10 | 22, 24, 19 | 140, 137, 135 | 0.88 |
| Oblivious, 60,000/s, 3 cores | 0.3.0 | 222, 407, 376 | 53.1, 40.0*, 41.9* | 52.2, 68.3, 67.2 | 12.1, 16.3, 16.0 | 385, 2949, 2064 | 1638, 6685, 6291 | 252, 234, 220 |  |
|  | Now | 267, 374, 376 | 54.0, 56.0, 56.0 | 49.8, 49.4, 49.4 | 10.4, 10.0, 10.2 | 88, 69, 114 | 725, 770, 569 | 297, 265, 297 | 0.74 |
| Pooled, 2,048 connections | First | 516, 468, 231 | 15.4, 14.2, 13.7 | 247.3, 273.2, 279.1 | 99.9, 109.0, 108.8 | 112, 98, 102 | 442, 479, 338 | 130, 128, 127 |  |
|  | Now | 375, 376, 471 | 66.1, 65.3, 61.8 | 50.5, 48.7, 50.3 | 10.4, 9.9, 10.5 | 132, 177, 121 | 520, 516, 532 | 260, 249, 245 | 0.18 |
| Bulk, AVX2, 0.3.0's fleet | 0.3.0 | 487, 362 | 46.7, 50.5 | 69.4, 69.5 | 30.6, 29.9 | 8, 8 | 83, 174 | 203, 198 |  |
|  | Now | 487, 466 | 0.4, 28.8 | 285.6, 58.1 | 92.8, 23.4 | 6, 5 | 9, 15 | 58, 164 |  |
| Bulk, AVX2, mended search | 0.3.0 | 463, 364, 311 | 45.3, 46.3, 47.4 | 78.3, 78.7, 72.3 | 34.4, 35.8, 32.9 | 10, 10, 9 | 117, 93, 103 | 207, 194, 195 |  |
|  | Now | 296, 226, 499 | 56.4, 53.0, 50.0 | 59.6, 61.2, 65.7 | 24.4, 25.3, 27.3 | 7, 7, 7 | 101, 200, 811 | 297, 277, 305 | 0.78 |

### Zen 5 D
This host also took cores away at times. "None" is a run whose fleet fell over a second behind and lost responses, so it has no result.

| Load | Nodes | Yardstick | Thousand reports/s | µs a report | Of that, the Helper | p50, ms | p99, ms | MB | Ratio |
|---|---|---|---|---|---|---|---|---|--:|
| Browsers, 3,000/s | 0.3.0 | 304, 320, 318 | 2.7, 2.7, 2.7 | 480.9, 453.3, 378.0 | 58.7, 50.2, 40.9 | 49, 39, 34 | 109, 60, 52 | 53, 52, 53 |  |
|  | Now | 274, 290, 228 | 2.7, 2.8, 2.7 | 324.5, 300.5, 249.1 | 35.1, 32.2, 27.3 | 41, 38, 34 | 65, 61, 52 | 69, 64, 63 | 0.66 |
| Browsers, 12,000/s | 0.3.0 | 210, 286, 209 | 11.0, 10.6, 11.0 | 224.2, 208.1, 231.5 | 21.7, 20.4, 22.9 | 48, 44, 49 | 97, 69, 95 | 77, 76, 75 |  |
|  | Now | 288, 190, 242 | 11.0, 10.6, 10.6 | 158.8, 158.1, 175.6 | 14.3, 14.3, 15.9 | 43, 43, 45 | 63, 77, 71 | 101, 95, 97 | 0.71 |
| Browsers, 22,000/s | 0.3.0 | none, 221, none | none, 16.9*, none | none, 179.7, none | none, 17.0, none | none, 692, none | none, 4653, none | none, 108, none |  |
|  | Now | 342, 295, 273 | 19.5, 19.4, 19.8 | 151.8, 132.0, 147.5 | 12.0, 10.4, 11.2 | 97, 59, 371 | 541, 200, 934 | 120, 117, 139 |  |
| Pooled, AVX2 | 0.3.0 | 329, 328, 269 | 32.7, 37.7, 34.8 | 106.1, 96.8, 103.0 | 35.3, 32.7, 35.1 | 46, 42, 47 | 193, 250, 226 | 209, 219, 218 |  |
|  | Now | 297, 320, 334 | 44.2, 38.8, 40.6 | 77.5, 81.6, 85.7 | 22.1, 23.4, 24.7 | 26, 23, 27 | 250, 188, 126 | 251, 252, 235 | 0.79 |

### Zen 5 E
All are in bulk.

| Load | Nodes | Yardstick | Thousand reports/s | µs a report | Of that, the Helper | p50, ms | p99, ms | MB | Ratio |
|---|---|---|---|---|---|---|---|---|--:|
| Count, 150,000/s | 0.3.0 | 243, 315, 327 | 132.1, 135.6, 139.7 | 21.6, 21.5, 19.7 | 8.9, 8.8, 7.9 | 16, 15, 14 | 142, 58, 47 | 215, 205, 201 |  |
|  | Now | 241, 188, 185 | 140.6, 142.3, 142.1 | 18.9, 19.4, 17.8 | 6.5, 6.6, 5.9 | 11, 12, 10 | 29, 36, 25 | 185, 198, 179 | 0.88 |
| SumVec(1,000) | 0.3.0 | 244, 243, 281 | 2.5, 2.2, 2.0 | 1276.0, 1458.5, 1535.7 | 267.3, 319.6, 334.7 | 108, 116, 97 | 283, 362, 305 | 297, 330, 313 |  |
|  | Now | 247, 192, 304 | 2.7, 2.5, 2.5 | 1168.0, 1170.4, 1192.6 | 206.3, 211.4, 216.9 | 125, 133, 146 | 360, 338, 348 | 326, 325, 336 | 0.80 |
| SumVec(8), 60,000/s | 0.3.0 | 246, 320, 255 | 55.7, 56.1, 55.0 | 45.4, 48.5, 49.5 | 15.1, 16.3, 16.7 | 8, 10, 9 | 57, 82, 59 | 161, 168, 159 |  |
|  | Now | 244, 242, 310 | 52.4, 55.1, 52.4 | 37.8, 39.4, 39.4 | 10.4, 10.8, 10.8 | 6, 7, 7 | 38, 26, 42 | 159, 156, 163 | 0.81 |
| Sum, 100,000/s | 0.3.0 | 238, 287, 301 | 89.2, 94.0, 93.1 | 29.6, 27.4, 29.8 | 10.7, 10.0, 11.0 | 17, 15, 15 | 75, 47, 56 | 201, 198, 193 |  |
|  | Now | 226, 253, 244 | 88.5, 92.3, 92.6 | 24.5, 25.7, 26.5 | 6.9, 7.5, 7.7 | 11, 11, 11 | 28, 37, 33 | 165, 164, 152 | 0.87 |
| Histogram(10,000), 700/s | 0.3.0 | 263, 248, 244 | 0.7, 0.7, 0.7 | 2894.3, 2671.4, 2645.7 | 734.3, 710.0, 671.4 | 11, 10, 11 | 34, 44, 39 | 131, 134, 134 |  |
|  | Now | 295, 255, 250 | 0.7, 0.7, 0.7 | 2285.7, 2414.3, 2315.7 | 490.0, 495.7, 491.4 | 10, 10, 10 | 26, 28, 29 | 129, 143, 156 | 0.87 |
| Multihot(32), 60,000/s | 0.3.0 | 209, 248, 285 | 52.0, 51.9, 55.6 | 44.5, 42.4, 37.5 | 14.9, 14.5, 12.8 | 8, 7, 5 | 41, 40, 25 | 155, 149, 149 |  |
|  | Now | 289, 243, 305 | 52.1, 57.4, 52.5 | 35.8, 36.6, 35.6 | 9.7, 10.0, 9.7 | 6, 6, 6 | 20, 20, 17 | 165, 157, 177 | 0.84 |
| Count, mended search | 0.3.0 | 237, 292, 176 | 149.0, 134.8, 164.6 | 22.8, 24.4, 20.9 | 9.8, 10.4, 9.0 | 28, 25, 27 | 187, 180, 135 | 358, 340, 349 |  |
|  | Now | 301, 237, 220 | 170.4, 167.0, 156.9 | 19.7, 19.3, 20.2 | 7.7, 7.2, 7.6 | 21, 20, 17 | 151, 257, 216 | 329, 304, 301 | 0.87 |

## Summaries, and later builds

Unless a section says otherwise, reports are Histogram(32) under DAP-18, and every upload was accepted at the first try
and sustained. A range spans three runs of 10 or 15 s, in turns with release 0.3.0, and "Ratio" is the median CPU a report
over 0.3.0's. "Memory" is the largest node's peak. The *yardstick* is one thread doing both sides' cryptography for one
report with the stock `hpke` and `prio` crates, so a longer one means a slower or busier machine.

| Machine | Cores | For the nodes | AVX-512 IFMA | Yardstick |
|---|--:|--:|---|---|
| Zen 3 | 32 | 8 | no | 229 to 391 µs, and mostly under 260 |
| Zen 5 | 8 | 4 (`--cores 4`) | yes | 168 to 516 µs |

All were virtual AMD EPYCs on shared hosts. The Zen 5 rows come from five machines whose speeds differed by over a half, so
compare their ratios, and not their times.

### The cost beside earlier releases

A new cluster of this version takes more CPU than one of 0.5.0, mostly at the Leader, which tries its key on every upload in its first
week. The causes were not timed apart, nor was an older cluster. These are three alternating runs of `splitsum bench --mode MODE --rate RATE
--seconds 15` on 32 cores of an EPYC, with exact totals. The host was quiet only for the first pair.

| Load | 0.5.0, µs a report | This version | Ratio of medians | Of the first pair | p99, 0.5.0 | p99, this version |
|---|--:|--:|--:|--:|--:|--:|
| Bulk, 60,000/s | 47, 53, 69 | 62, 74, 93 | 1.40 | 1.32 | 15 to 29 ms | 25 to 177 ms |
| Pooled, 60,000/s | 68, 78, 67 | 86, 105, 105 | 1.55 | 1.27 | 25 to 45 ms | 40 to 165 ms |
| Pooled, 3,000/s | 172, 183, 257 | 210, 310, 211 | 1.15 | 1.22 | 16 to 17 ms | 17 to 23 ms |

Version 0.5.0 takes about 5% more CPU a report than 0.4.0. That is for all of its changes together, and none was
measured by itself.

| `--mode` | CPU a report (median) | 0.4.0's | Upload p99 | 0.4.0's |
|---|--:|--:|--:|--:|
| `pooled` | 91 to 98 µs (91) | 85 to 87 µs (86) | 16 to 17 ms | 15 to 16 ms |
| `http2` | 102 to 119 µs (113) | 106 to 109 µs (107) | 14 to 15 ms | 13 to 14 ms |

Each range spans three runs of `splitsum bench --mode MODE --rate 20000 --seconds 15`, in turns with 0.4.0, with release
builds on a quiet 32-core AMD EPYC. CPU is that of both clusters, and every total was exact. The build was commit
`9ecffa2`, which lacks a few small later fixes.

### From real browsers

`--mode browser --dap 9` uploads [as Firefox does](../../docs/guides/load-testing.md#browsers), with one post-quantum TLS handshake for each
report, from 30 to 300 ms away. Latency is the 99th percentile above the network's delay.

| Browsers a second | Machine | CPU a report | Ratio | Cores | Latency | Memory |
|--:|---|--:|--:|--:|--:|--:|
| 3,000 | Zen 3 | 230 to 252 µs | **0.70** | 0.7 to 0.8 | 54 to 58 ms | 61 MB |
| 22,000 | Zen 3 | 182 to 195 µs | **0.67** | 4.0 to 4.3 | 72 to 80 ms | 121 MB |
| 36,000, one run | Zen 3 | 192 µs | | 6.9 | 99 ms | 157 MB |
| 60,000, one run | Zen 3, `--cores 14` | 201 µs | | 12.1 | 153 ms | 209 MB |
| 3,000 | Zen 5 | 249 to 325 µs | 0.66 | 0.7 to 1.0 | 52 to 65 ms | 69 MB |
| 12,000 | Zen 5 | 158 to 176 µs | 0.71 | 1.9 to 2.1 | 63 to 77 ms | 101 MB |
| 22,000, near the limit | Zen 5 | 132 to 152 µs | | 2.9 to 3.3 | 200 to 934 ms | 139 MB |

**So 60,000 browsers a second take 14 Zen 3 cores.** That run lasted 10 s. Eight cores of either kind have not been shown
to take that rate directly, but they do [through a relay](../../docs/reference/performance.md#figures).

### By interface

*Pooled* uploads use 8,192 kept HTTP/1.1 connections, as from a proxy, and HTTP/2 uses 96. Oblivious HTTP uses 8, as from
[a relay](../../docs/guides/relay.md), whose own CPU is not counted. All have one report a request, except bulk uploads, which have 256.

### Saturated

With no `--rate`, the benchmark keeps a queue in front of the nodes, so the latency is mostly that queue's.

| `--mode` | Machine | Reports a second | CPU a report | Ratio | Upload p99 | Memory |
|---|---|--:|--:|--:|--:|--:|
| `pooled` | Zen 3 | 68,000 to 87,000 | 73 to 80 µs | 0.86 | 115 to 239 ms | 375 MB |
| `http2` | Zen 3 | 89,000 to 104,000 | 63 to 72 µs | 0.84 | 90 to 313 ms | 410 MB |
| `ohttp` | Zen 3 | 73,000 to 80,000 | 78 to 90 µs | 0.83 | 256 to 557 ms | 359 MB |
| `bulk` | Zen 3 | 83,000 to 117,000 | 53 to 60 µs | 0.86 | 91 to 189 ms | 503 MB |
| `pooled`, four runs | Zen 5 | 52,000 to 66,000 | 55 to 62 µs | 0.84 | 251 to 375 ms | 313 MB |
| `pooled --dap 9` | Zen 5 | 55,000 to 62,000 | 55 to 59 µs | 0.80 | 283 to 328 ms | 276 MB |
| `http2` | Zen 5 | 92,000 to 104,000 | 29 to 34 µs | 0.75 | 446 to 737 ms | 398 MB |
| `http2 --connections 1000` | Zen 5 | 48,000 to 103,000 | 34 to 56 µs | 1.01 | 696 to 1,098 ms | 384 MB |
| `ohttp` | Zen 5 | 78,000 to 107,000 | 31 to 39 µs | 0.72 | 475 to 778 ms | 354 MB |
| `ohttp --dap 9` | Zen 5 | 71,000 to 79,000 | 43 to 49 µs | 0.70 | 465 to 627 ms | 324 MB |
| `bulk` | Zen 5 | 86,000 to 87,000 | 33 to 35 µs | 0.82 | 270 to 457 ms | 409 MB |
| `pooled` | Zen 5, `SPLITSUM_CPU=avx2` | 39,000 to 44,000 | 78 to 86 µs | 0.79 | 126 to 250 ms | 252 MB |
| `bulk` | Zen 5, `SPLITSUM_CPU=avx2` | 50,000 to 56,000 | 60 to 66 µs | 0.78 | 101 to 811 ms | 305 MB |

The Zen 5's `http2` rows and its first `ohttp` row are from the quickest of those machines. Use 0.4.0's `bench` to
compare builds: in bulk, 0.3.0's can steer itself down to a few hundred reports a second.

### At a fixed rate

| Load | Machine | CPU a report | Ratio | Cores | Upload p99 | Memory |
|---|---|--:|--:|--:|--:|--:|
| 3,000/s pooled | Zen 3 | 164 to 197 µs | 0.75 | 0.5 to 0.6 | 14 to 17 ms | 72 MB |
| 60,000/s pooled | Zen 3 | 70 to 72 µs | **0.73** | 4.2 to 4.3 | 22 to 23 ms | 201 MB |
| 60,000/s by Oblivious HTTP, one run | Zen 3 | 103 µs | | 6.2 | 34 ms | 197 MB |
| 100,000/s in bulk | Zen 3 | 46 to 51 µs | 0.77 | 4.6 to 5.1 | 19 to 55 ms | 254 MB |
| 3,000/s pooled | Zen 5 | 189 to 207 µs | 0.72 | 0.6 | 13 to 14 ms | 74 MB |
| 60,000/s pooled | Zen 5, `--share-cores` | 57 to 58 µs | 0.85 | 3.4 to 3.5 | 32 to 41 ms | 217 MB |
| 60,000/s by Oblivious HTTP | Zen 5, `--cores 3` | 49 to 50 µs | 0.74 | 3.0, so full | 569 to 770 ms | 297 MB |
| 80,000/s in bulk | Zen 5 | 19 to 30 µs | 0.92 | 1.5 to 2.4 | 10 to 22 ms | 202 MB |
| 30,000/s pooled, uneven | Zen 5 | 65 to 76 µs | 0.88 | 1.9 to 2.3 | 19 to 24 ms | 140 MB |

The uneven load is `--task page-load --task errors --uneven --late 0.1 --invalid 0.02 --repeated 0.01`. Part of the saving
at 3,000 a second comes from nodes that [share one lane](../decisions/keeping-step.md). Separate machines mostly do not, and
save less.

### By task

These are in bulk on a Zen 5. A request held 256 short reports, or 8 long ones.

| Type | Length | Reports a second | CPU a report | Ratio | Written a report |
|---|--:|--:|--:|--:|--:|
| Count | | 157,000 to 170,000, saturated | 19 to 20 µs | 0.87 | 1.1 KB |
| Sum, 8 bits | | 100,000 | 25 to 27 µs | 0.87 | 1.9 KB |
| Multihot, at most 4 set | 32 | 60,000 | 36 to 37 µs | 0.84 | 4.2 KB |
| Histogram | 10,000 | 700 | 2.3 to 2.4 ms | 0.87 | 530 KB |
| SumVec of 0 to 255 | 8 | 60,000 | 38 to 39 µs | 0.81 | 6.1 KB |
| | 1,000 | 2,500 to 2,700, saturated | 1.2 ms | 0.80 | 440 KB |

[The journal](../decisions/draining-by-blocks.md) has backlogs of 500 tasks, and a distant Helper.

### A browser

The run offered 15,000 a second, and its yardstick was 229 µs.

| µs a report | Measured | Floor | How the floor was found |
|---|--:|--:|---|
| The kernel's work for the connection | 53.0 | 39.5 | Timed: the same 13 packets in 7 system calls, with no cryptography |
| X25519 in the handshake | 6.9 | 2.3 | Estimated |
| ML-KEM | 5.0 | 1.5 | Estimated |
| ECDSA | 2.5 | 1.2 | Estimated |
| The transcript and key schedule | 11.0 | 5.0 | Timed on a quiet Zen 5, one message at a time |
| AES-GCM | 1.7 | 1.1 | Timed on a quiet Zen 5 |
| `rustls`, HTTP, allocation and copying | 32.9 | 1.2 | Estimated, roughly |
| The report itself, in both clusters | 62.0 | 5.8 | As in bulk, above |
| **All** | **175** | **58** | |

[The journal](../decisions/handshakes-in-batches.md) says what was tried on each.

### On slow disks

Each node had a 4-core Zen 5 machine of its own (yardstick 200 to 370 µs), on a tunnelled network, and both operators' disks
had the same cap. `splitsum fleet` sent `page-load` and `errors` for 14 to 40 s, and the totals were exact. Each figure is one run, on a
build from shortly before the release.

| Operations a second, each disk | Load | Upload p99 |
|--:|---|--:|
| 250 | 3,000/s pooled | 46 and 54 ms |
| 500 | 60,000/s over HTTP/2 | 158 and 171 ms |
| 500 | The same, with the Helper paused for 22 s | 161 ms |
| No cap | 30,000/s pooled | 33 ms |
| No cap | 42,000/s pooled | 40 and 75 ms |
| No cap | 24,000/s pooled, on the other nodes while one is killed | 47, 67, 127 and 463 ms |
| No cap | The same while one is paused | 87, 142 and 187 ms |
| No cap | 42,000/s pooled, while one is killed; is paused | 237 ms; 334 ms |

That network carried only about 50,000 pooled uploads a second. On 250 operations a second, the Leader's CPU a report is 1.4 to 1.7
times 0.3.0's, and its p99 under a fifth.

### A thousand nodes on one machine

500 + 500 nodes and their fleet shared a Zen 5 machine with 8 cores. Each node is a process with its own storage, and
`tick_ms` is 1000 at this size, so failover takes six seconds. Here *sustained* allows a report 10 s.

```sh
splitsum bench --nodes 1000 --task page-load --task errors --rate 60000 --seconds 600   # needs 17 GB of disk
```

With `--seconds 45` on 8 cores of a Zen 3, a build from shortly before 0.5.0 (b198127) took every upload at the first try in three runs, with
exact totals. It sustained the rate in one of them, and in the others a report waited 11 and 13 s. A report took 103 to 112 µs of CPU, and the upload
p99 was 0.68 to 1.56 s. On such a machine on another day, 0.4.0
took 95 to 103 µs. With `--share-cores`, which puts the fleet on the nodes' 8 cores, an earlier build (1180b15) did not sustain it: three
runs took 55,000 to 59,000 uploads a second, with exact totals.

The longer runs below are of 0.4.0. Every run offered 60,000 a second, and had exact totals. The last row is of the release's nodes, and the others are single runs of
builds from shortly before it. **So the peak was sustained only on the quicker machines, and not yet by the release itself.**

| Run | Yardstick | CPU a report | Upload p99 | Oldest pending report | Sustained |
|---|--:|--:|--:|--:|---|
| Ten minutes | 182 µs | 62 µs | 1.02 s | 8 s | yes |
| Ten minutes | 243 µs | 68 µs | 0.89 s | 7 s | yes |
| A minute, with the busiest node of each side killed | | 71 µs | 1.29 s | 13 s | no; 187 uploads were resent |
| 40 s with `--shards 64` | | 90 µs | 3.5 s | 10 s | no |
| 45 s on slower machines, two runs | 281 and 315 µs | | 4.6 s in the second | 10 to 11 s | no |

In the long runs the nodes held 10.4 GB together, and the fleet took another 36 to 38 µs a report. A C program with the same
processes, sockets and syncs, and no TLS, Raft or cryptography, took 41 to 49 µs for nodes and fleet together.

At this tick a kept HTTP/1.1 connection carries up to seven uploads a second.

### Against Janus

**These figures are of release 0.3.0, and were not measured again.** Janus 0.7.135 and splitsum ran on a Zen 5 under DAP-09, with one
report a request on kept connections. The fleet's CPU is not counted.

| | splitsum 0.3.0 | Janus and PostgreSQL | Janus costs |
|---|--:|--:|--:|
| Both at 5,000 a second | 116 to 131 µs | 667 to 785 µs | **6 times** as much |
| Each at its highest rate, on another machine, whose 8 cores the fleet shared | 70 to 71 µs, at about 55,000/s | 1,187 to 1,311 µs, at 5,200 to 5,700/s | **17 to 19 times** |

The two differ because splitsum's cost falls as its rate rises. Use the first to compare the cost of one load.

Janus had one copy of the data and no TLS. It was tuned: PostgreSQL for each side with frequent auto-analyze, upload batches
of 250, four job creators, jobs of 500, and jemalloc.

### Prio3 alone

Each cell is the time to verify one report in µs, as Leader / Helper, under DAP-18 and without HPKE, on one thread of a
Zen 5. They come from `cargo run --release -p splitsum-crypto --example prio3`, which also times DAP-09 and the client.

| Type | `prio` | Portable | AVX2 | IFMA | IFMA, one report alone |
|---|---|---|---|---|---|
| Count | 1.5 / 2.9 | 0.44 / 0.83 | 0.17 / 0.31 | 0.08 / 0.14 | 1.4 / 1.8 |
| Sum, 32 bits | 77 / 80 | 4.5 / 6.1 | 1.6 / 2.2 | 0.44 / 0.60 | 5.1 / 6.5 |
| Histogram, 32 | 12 / 15 | 4.3 / 5.5 | 1.2 / 1.6 | 0.42 / 0.56 | 5.4 / 6.7 |
| Histogram, 10,000 | 1,330 / 1,704 | 581 / 726 | 146 / 195 | 55 / 68 | 388 / 533 |
| SumVec, 8 bytes | 13 / 23 | 8.5 / 12 | 1.6 / 2.3 | 0.55 / 0.77 | 7.2 / 8.8 |
| SumVec, 10,000 bytes | 11,815 / 14,795 | 6,994 / 8,537 | 1,207 / 1,583 | 484 / 575 | 3,646 / 9,286 |
| Multihot, 32 | 12 / 16 | 4.7 / 6.0 | 1.3 / 1.7 | 0.44 / 0.59 | 5.7 / 7.0 |

This is the quicker of two runs. The other, while the host was busier, took up to 3.3 times as long.

### Not measured on this release

A burst of hours and a backlog of 100 million were not run on 0.5.0, and 1,000 nodes ran for only 45 s. Its longest burst was
`splitsum bench --task page-load --task errors --rate 60000 --seconds 300` (b198127, 8 cores of a Zen 3). One run sustained it, with
exact totals, at 83 µs of CPU a report and an upload p99 of 42 ms.

The longest outage of a Helper on 0.5.0 was of 3 minutes, in one `splitsum drill` that offered 60,000 reports a second for 250 s (b198127, six nodes on
tmpfs, on 32 cores). All 15 million were accepted at the first try, with an upload p99 of 31 ms, and every total was exact. With the drain and the checks it took 296 s.

For earlier releases, the journal has runs on [up to 48 machines a side, with five billion IDs and a backlog of 100
million](separate-machines.md), and [one of 75 minutes](figures-of-0.1.0.md).

### Separate machines

Separate machines differ from one in three ways:

- **Loopback shifts cost between client and node,** since each side runs the other's receive path. For a browser, a node pays
  9 to 18 µs of the client's work and escapes about 26 of its own, so allow up to 20 µs more. On a kept connection it pays about 5 µs of
  the client's, and again escapes its own.
- Lightly loaded nodes share one lane only if the hop between them is quick, so a low rate may cost more than it does here.
- On a disk that is short of operations, the Leader took 217 to 255 µs a report at 3,000 a second on kept connections.

Each of three copies also stores the following, as [measured on an earlier build](separate-machines.md) with 27 nodes.

| | Size |
|---|--:|
| A waiting report, with `page-load` and `errors` mixed evenly | 1.8 KB, or 2.3 KB on a node that takes 600 a second |
| A report ID on disk | 29 bytes |
| A report ID in memory | 2.4 bytes |

### Disks

A sync costs ext4 about three operations. A node spaces its syncs when its disk stalls, so [a slower disk adds
latency](#on-slow-disks) long before it limits the rate. Bandwidth has no such slack. These are a device's own
counts on separate machines, with `page-load` and `errors` mixed evenly, which writes more than `page-load` alone.

| Reports a second | A Leader node's operations a second | Its writes |
|--:|---|--:|
| 3,000 | fit in a cap of 250 | about 10 MB/s in its first minute |
| 30,000 | 1,450, with no cap | 67 MB/s |
| 60,000 | fit in a cap of 500 | 105 MB/s |

A Helper node took 60 to 100 operations and 0.6 to 4.4 MB a second. The log that a node's light groups share takes up to 96 MB
of disk, and its spare files come on top.
