# The figures after 0.5.0

The aim was to about halve the CPU that a report takes. **All seven targets are missed.** Low rates and HTTP/2 gained most. Most uploads
wait longer, and the highest pooled rate did not rise.

## Method

Release builds of 0.5.0 (589f3813) and of 5b3f39d3 ran in turns, three times each, without a warm-up. Each turn ran these loads one after
another, under the newer build's fleet. The machine was a virtual AMD EPYC with 32 cores (Zen 3, without IFMA) and ext4.

```sh
run() { new/splitsum bench --binary "$BUILD" --cores 8 --seconds 10 --json "$@"; }
run --mode bulk --rate 60000
run --rate 60000 --task page-load --task errors --uneven --late 0.1 --invalid 0.02 --repeated 0.01
run --rate 3000
run --mode http2 --rate 60000
run --mode ohttp --rate 60000
run --mode ohttp --rate 3000
run --mode browser --dap 9 --rate 25000
run
```

**The host was busy in turns 4 to 6,** two of which are the new build's. The virtual cores waited for it for 342, 253 and 72 s in all,
against under 0.5 s in each earlier turn. So the medians probably flatter 0.5.0. The quiet ratio sets turn 2 against turns 1 and 3, and so
rests on one run of the new build.

## CPU a report

| Load | 0.5.0, median µs (range) | New | Ratio of medians | Quiet ratio | Target |
|---|--:|--:|--:|--:|--:|
| Bulk, 60,000/s | 57 (51 to 73) | 54 (49 to 67) | 0.94 | 0.85 to 0.96 | 0.55 |
| Pooled and uneven, 60,000/s | 91 (77 to 98) | 93 (90 to 100) | 1.02 | 0.99 to 1.18 | 0.65 |
| Pooled, 3,000/s | 207 (150 to 215) | 162 (138 to 207) | 0.78 | 0.64 to 0.92 | 0.45 |
| HTTP/2, 60,000/s | 81 (80 to 89) | 68 (64 to 86) | 0.84 | 0.78 to 0.79 | 0.45 |
| Relay, 60,000/s | 104 (101 to 110) | 97 (96 to 103) | 0.93 | 0.92 to 0.95 | 0.45 |
| Relay, 3,000/s | 414 (373 to 472) | 186 (181 to 258) | 0.45 | 0.44 to 0.49 | 0.30 |
| Browsers, 25,000/s | 194 (186 to 244) | 203 (174 to 242) | 1.04 | 0.90 to 0.94 | 0.65 |
| Pooled, the highest rate | 66 (65 to 94) | 83 (71 to 100) | 1.25 | 1.07 to 1.08 |  |

Only for the relay at 3,000/s do the two ranges not overlap. The highest pooled rate was 0.75 of 0.5.0's by the medians, and 0.94 to 0.99
in the quiet turns.

## Every run

Every total was exact, and no report was pending for 5 s. In turn 4, 0.06% of HTTP/2's uploads needed another try; all other runs
show 100.00% at the first. In turn 6 the relay did not hold 60,000/s, and the benchmark named its fleet as the limit. That load's p99 was
worse than 0.5.0's in every pair, the quiet one too, and the cause is unknown.

*Summed* counts the time until no report is pending, and *accepted* the time until the last reply. A browser's latency is that above the
network's delay. The yardstick is timed just before each run.

| Load | Turn | Build | CPU, µs | The Leader's part | Summed/s | Accepted/s | p50, ms | p99, ms | Largest node, MB | All nodes, MB | Yardstick, µs |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Bulk, 60,000/s | 1 | 0.5.0 | 57.4 | 35.0 | 55,636 | 59,937 | 5.5 | 18.0 | 165 | 587 | 229 |
|  | 2 | new | 48.7 | 29.8 | 54,758 | 59,775 | 18.4 | 39.9 | 191 | 656 | 228 |
|  | 3 | 0.5.0 | 50.9 | 30.7 | 56,117 | 59,923 | 5.2 | 15.7 | 155 | 595 | 233 |
|  | 4 | new | 54.0 | 33.3 | 52,376 | 59,768 | 19.7 | 40.7 | 177 | 638 | 234 |
|  | 5 | 0.5.0 | 72.6 | 46.0 | 49,621 | 59,891 | 16.6 | 77.8 | 215 | 623 | 305 |
|  | 6 | new | 67.2 | 41.7 | 51,600 | 59,714 | 25.5 | 59.9 | 184 | 634 | 305 |
| Pooled and uneven, 60,000/s | 1 | 0.5.0 | 90.6 | 64.2 | 52,955 | 59,931 | 16.6 | 58.9 | 211 | 645 | 230 |
|  | 2 | new | 90.1 | 64.7 | 50,076 | 59,891 | 18.9 | 57.1 | 226 | 710 | 240 |
|  | 3 | 0.5.0 | 76.6 | 53.7 | 51,700 | 59,901 | 13.7 | 33.8 | 204 | 621 | 242 |
|  | 4 | new | 92.7 | 67.4 | 51,872 | 59,923 | 22.0 | 64.8 | 250 | 781 | 232 |
|  | 5 | 0.5.0 | 98.4 | 70.7 | 49,605 | 59,863 | 31.1 | 137.2 | 269 | 679 | 313 |
|  | 6 | new | 100.1 | 72.3 | 50,057 | 59,809 | 35.8 | 118.8 | 256 | 745 | 292 |
| Pooled, 3,000/s | 1 | 0.5.0 | 215.0 | 176.7 | 2,546 | 2,995 | 8.6 | 17.8 | 71 | 172 | 235 |
|  | 2 | new | 138.0 | 105.0 | 2,750 | 2,994 | 22.4 | 39.9 | 89 | 216 | 239 |
|  | 3 | 0.5.0 | 150.3 | 120.3 | 2,694 | 2,997 | 7.4 | 14.9 | 72 | 181 | 237 |
|  | 4 | new | 207.3 | 157.0 | 2,740 | 2,993 | 28.4 | 139.3 | 94 | 231 | 317 |
|  | 5 | 0.5.0 | 207.3 | 171.7 | 2,731 | 2,997 | 8.6 | 17.8 | 71 | 184 | 282 |
|  | 6 | new | 161.7 | 122.7 | 2,822 | 2,989 | 23.4 | 42.0 | 83 | 215 | 239 |
| HTTP/2, 60,000/s | 1 | 0.5.0 | 80.4 | 58.1 | 55,587 | 59,920 | 8.5 | 22.0 | 187 | 674 | 229 |
|  | 2 | new | 63.6 | 43.2 | 56,120 | 59,945 | 13.1 | 30.8 | 184 | 671 | 245 |
|  | 3 | 0.5.0 | 81.2 | 59.5 | 55,653 | 59,937 | 8.6 | 23.4 | 187 | 659 | 231 |
|  | 4 | new | 86.2 | 59.0 | 52,765 | 59,816 | 45.6 | 150.5 | 214 | 680 | 336 |
|  | 5 | 0.5.0 | 89.2 | 64.4 | 53,602 | 59,908 | 12.5 | 64.5 | 219 | 719 | 233 |
|  | 6 | new | 67.9 | 46.3 | 55,698 | 59,901 | 13.4 | 34.0 | 189 | 683 | 247 |
| Relay, 60,000/s | 1 | 0.5.0 | 101.0 | 79.6 | 56,337 | 59,918 | 10.4 | 89.1 | 227 | 677 | 232 |
|  | 2 | new | 95.5 | 71.0 | 56,012 | 59,845 | 22.1 | 161.8 | 181 | 656 | 238 |
|  | 3 | 0.5.0 | 104.2 | 80.9 | 55,427 | 59,885 | 10.7 | 76.3 | 192 | 647 | 237 |
|  | 4 | new | 103.2 | 76.7 | 49,430 | 59,029 | 56.1 | 413.7 | 250 | 640 | 287 |
|  | 5 | 0.5.0 | 109.9 | 85.7 | 54,413 | 59,905 | 21.6 | 292.9 | 224 | 667 | 257 |
|  | 6 | new | 97.2 | 72.6 | 46,669 | 49,381 | 36.4 | 3,981.3 | 203 | 626 | 384 |
| Relay, 3,000/s | 1 | 0.5.0 | 373.0 | 339.3 | 2,766 | 2,998 | 4.5 | 10.6 | 58 | 165 | 228 |
|  | 2 | new | 181.3 | 144.7 | 2,560 | 2,991 | 21.2 | 43.0 | 79 | 195 | 231 |
|  | 3 | 0.5.0 | 414.0 | 380.7 | 2,763 | 2,998 | 4.8 | 11.0 | 57 | 165 | 228 |
|  | 4 | new | 257.7 | 202.7 | 2,828 | 2,988 | 28.4 | 55.8 | 83 | 204 | 250 |
|  | 5 | 0.5.0 | 471.7 | 433.0 | 2,766 | 2,998 | 5.2 | 11.8 | 58 | 167 | 262 |
|  | 6 | new | 186.0 | 145.7 | 2,737 | 2,991 | 21.1 | 41.5 | 75 | 193 | 372 |
| Browsers, 25,000/s | 1 | 0.5.0 | 186.2 | 161.7 | 19,779 | 22,899 | 45.6 | 79.9 | 110 | 350 | 227 |
|  | 2 | new | 174.4 | 151.8 | 20,906 | 22,871 | 45.3 | 78.3 | 129 | 432 | 229 |
|  | 3 | 0.5.0 | 194.2 | 168.1 | 21,418 | 22,875 | 46.1 | 82.4 | 111 | 378 | 239 |
|  | 4 | new | 241.5 | 209.3 | 21,437 | 22,836 | 233.5 | 569.3 | 150 | 474 | 334 |
|  | 5 | 0.5.0 | 244.2 | 211.4 | 19,237 | 22,843 | 124.9 | 272.4 | 142 | 426 | 333 |
|  | 6 | new | 202.8 | 176.4 | 19,957 | 22,885 | 50.7 | 150.5 | 136 | 410 | 228 |
| Pooled, the highest rate | 1 | 0.5.0 | 65.4 | 46.5 | 100,137 | 113,715 | 40.2 | 342.0 | 399 | 1,341 | 231 |
|  | 2 | new | 70.6 | 50.2 | 94,369 | 107,058 | 67.1 | 405.5 | 371 | 1,225 | 232 |
|  | 3 | 0.5.0 | 66.1 | 46.3 | 95,496 | 112,058 | 48.1 | 321.5 | 390 | 1,178 | 228 |
|  | 4 | new | 100.2 | 71.0 | 50,761 | 57,128 | 96.8 | 354.3 | 276 | 760 | 310 |
|  | 5 | 0.5.0 | 93.7 | 66.6 | 55,064 | 67,497 | 36.1 | 154.6 | 317 | 877 | 309 |
|  | 6 | new | 82.9 | 58.1 | 71,669 | 89,399 | 92.7 | 448.5 | 349 | 923 | 293 |

## A second set, for the two doubtful loads

The same builds ran in turns again, for 8 s a load, on a fresh machine of the same kind. Its cores waited under 0.6 s for the host in
each turn, though the yardstick was slow in the last. Every total was exact.

| Load | Turn | Build | CPU, µs | The Leader's part | Summed/s | Accepted/s | p50, ms | p99, ms | Largest node, MB | All nodes, MB | Yardstick, µs |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Relay, 60,000/s | 1 | 0.5.0 | 107.1 | 84.3 | 55,082 | 59,874 | 10.9 | 107.0 | 200 | 542 | 237 |
| | 2 | new | 81.3 | 61.6 | 56,078 | 59,821 | 17.5 | 61.4 | 165 | 558 | 235 |
| | 3 | 0.5.0 | 100.3 | 78.2 | 55,358 | 59,908 | 10.3 | 82.9 | 200 | 606 | 228 |
| | 4 | new | 93.0 | 69.6 | 55,482 | 59,864 | 21.6 | 199.7 | 176 | 602 | 233 |
| | 5 | 0.5.0 | 98.5 | 76.9 | 55,275 | 59,935 | 9.7 | 42.5 | 171 | 535 | 228 |
| | 6 | new | 94.4 | 70.2 | 45,684 | 48,940 | 22.4 | 2,555.9 | 177 | 602 | 275 |
| Pooled, the highest rate | 1 | 0.5.0 | 67.8 | 47.2 | 100,018 | 110,520 | 43.8 | 272.4 | 382 | 1,221 | 229 |
| | 2 | new | 69.4 | 49.5 | 81,685 | 109,287 | 64.3 | 319.5 | 363 | 1,046 | 228 |
| | 3 | 0.5.0 | 73.7 | 51.7 | 77,315 | 104,122 | 37.1 | 272.4 | 371 | 970 | 227 |
| | 4 | new | 75.1 | 52.9 | 86,447 | 100,175 | 64.5 | 423.9 | 343 | 1,126 | 228 |
| | 5 | 0.5.0 | 72.9 | 51.6 | 73,757 | 96,066 | 24.3 | 191.5 | 336 | 1,002 | 227 |
| | 6 | new | 83.1 | 59.1 | 68,209 | 88,718 | 41.5 | 391.2 | 313 | 938 | 370 |

The highest rate's median was 1.06 of 0.5.0's here, so these runs show no fall. The relay's CPU was again 0.93. It fell behind again in
turn 6, and the benchmark again named the fleet. That makes two of the new build's six runs, and none of 0.5.0's. The cause was not found.
