# The figures of 0044f9e2

**All seven aims for CPU are missed, and the uneven load costs more than on 0.5.0,** in every pair. Bulk costs the same. Only at 3,000
reports a second do the two builds' ranges not overlap. At 60,000 the nodes send each other about a third fewer bytes, but at the highest rate they
save none. Most uploads wait longer. Two other entries say what stops [the engine](what-stops-the-engine.md) and [the front door](floors-of-the-front-door.md).

The uneven load took 1.10 of 0.5.0's CPU [at b80844cf](figures-of-b80844cf.md), 0.91 and 1.00 in two later pairs under a profiler, and 1.16 here. It is dearer
in all six pairs without a profiler, so noise is an unlikely explanation. Page faults explain 2.5 µs of it, and the rest is not known.

## Method

Release builds of 0.5.0 (589f3813) and 0044f9e2 ran in turns, three times each, under the newer build's fleet. The machine was a virtual AMD EPYC with 32 cores
(Zen 3, without IFMA) and ext4, and ran nothing else. Its cores waited 4 s in all for the host in turn 4, and under 1 s in each other turn.

```sh
run() { new/splitsum bench --binary "$BUILD" --cores 8 --seconds 10 --json "$@"; }
run --mode bulk --rate 60000
run --rate 60000 --task page-load --task errors --uneven --late 0.1 --invalid 0.02 --repeated 0.01
run --rate 3000
run --mode http2 --rate 60000
run --mode ohttp --rate 60000
run --mode ohttp --rate 3000
run --mode browser --dap 9 --rate 25000
run --mode bulk
run --mode bulk --rate 60000 --copies 5 --nodes 10   # the new build only
```

## Medians

| Load | 0.5.0's CPU, µs (range) | New | Ratio of medians | The pairs' ratios | Aim | p99, ms | Largest node, MB | All nodes, MB | Bytes between nodes, a report |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Bulk, 60,000/s | 54 (47–65) | 55 (46–60) | 1.01 | 0.98, 1.12, 0.84 | 0.55 | 18 → 41 | 165 → 173 | 600 → 486 | 3,304 → 2,192 |
| Pooled and uneven, 60,000/s | 84 (75–89) | 97 (77–98) | 1.16 | 1.03, 1.16, 1.10 | 0.65 | 45 → 88 | 205 → 199 | 629 → 455 | 3,904 → 2,740 |
| Pooled, 3,000/s | 193 (164–194) | 142 (131–153) | 0.73 | 0.80, 0.73, 0.79 | 0.45 | 17 → 41 | 74 → 71 | 176 → 154 | 4,378 → 3,299 |
| HTTP/2, 60,000/s | 82 (80–83) | 68 (67–83) | 0.83 | 0.85, 0.81, 1.01 | 0.45 | 25 → 30 | 198 → 165 | 657 → 500 | 3,295 → 2,193 |
| Relay, 60,000/s | 102 (96–112) | 88 (84–104) | 0.87 | 0.93, 0.75, 1.03 | 0.45 | 68 → 54 | 189 → 161 | 647 → 509 | 3,296 → 2,163 |
| Relay, 3,000/s | 382 (377–418) | 154 (129–177) | 0.40 | 0.40, 0.34, 0.42 | 0.30 | 11 → 41 | 58 → 63 | 166 → 139 | 3,513 → 3,321 |
| Browsers, 25,000/s | 186 (168–186) | 176 (174–182) | 0.95 | 1.04, 0.95, 0.98 | 0.65 | 90 → 90 | 111 → 112 | 374 → 319 | 3,144 → 2,168 |
| Bulk, the highest rate | 47 (42–49) | 50 (47–60) | 1.05 | 1.17, 1.27, 0.95 |  | 194 → 356 | 465 → 446 | 1,450 → 755 | 3,414 → 3,454 |

## Every run

Every total was exact, every run sustained, and 100.00% of uploads accepted at the first try. No report was pending for more than 3 s, and
the fleet was never the limit. CPU, bytes and syncs are for one report.

| Load | Turn | Build | CPU, µs | The Leader's part | Summed/s | Accepted/s | p50, ms | p99, ms | Largest node, MB | All nodes, MB | Bytes between nodes | Bytes to disk | Syncs | The fleet's CPU, µs | Yardstick, µs |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Bulk, 60,000/s | 1 | 0.5.0 | 46.5 | 28.6 | 56,143 | 59,931 | 5.0 | 16.8 | 161 | 600 | 3,304 | 4,216 | 0.012 | 25 | 227 |
|  | 2 | new | 45.8 | 27.1 | 57,266 | 59,714 | 17.9 | 35.6 | 166 | 501 | 2,150 | 3,019 | 0.0067 | 26 | 226 |
|  | 3 | 0.5.0 | 53.9 | 33.4 | 56,120 | 59,950 | 5.2 | 17.7 | 165 | 632 | 3,305 | 4,207 | 0.012 | 26 | 231 |
|  | 4 | new | 60.2 | 35.2 | 56,584 | 59,836 | 21.1 | 45.1 | 173 | 480 | 2,247 | 3,119 | 0.0064 | 32 | 229 |
|  | 5 | 0.5.0 | 64.7 | 38.0 | 55,284 | 59,936 | 5.9 | 18.0 | 167 | 599 | 3,304 | 4,212 | 0.012 | 31 | 261 |
|  | 6 | new | 54.6 | 32.0 | 51,230 | 59,790 | 19.8 | 41.2 | 175 | 486 | 2,192 | 3,067 | 0.0065 | 31 | 309 |
| Pooled and uneven, 60,000/s | 1 | 0.5.0 | 75.2 | 53.2 | 51,275 | 59,933 | 13.6 | 35.1 | 204 | 624 | 3,902 | 5,063 | 0.019 | 52 | 227 |
|  | 2 | new | 77.4 | 55.2 | 50,636 | 59,923 | 16.9 | 62.2 | 199 | 479 | 2,642 | 3,839 | 0.015 | 52 | 227 |
|  | 3 | 0.5.0 | 83.6 | 59.0 | 50,227 | 59,888 | 15.2 | 58.9 | 205 | 634 | 3,905 | 5,074 | 0.018 | 57 | 275 |
|  | 4 | new | 97.1 | 68.9 | 50,837 | 59,855 | 22.0 | 94.7 | 195 | 455 | 2,740 | 3,931 | 0.014 | 64 | 228 |
|  | 5 | 0.5.0 | 88.7 | 62.2 | 50,180 | 59,903 | 16.1 | 44.5 | 214 | 629 | 3,904 | 5,062 | 0.018 | 61 | 232 |
|  | 6 | new | 97.7 | 68.5 | 50,782 | 59,888 | 23.0 | 88.1 | 213 | 445 | 2,785 | 3,985 | 0.014 | 64 | 243 |
| Pooled, 3,000/s | 1 | 0.5.0 | 163.7 | 130.3 | 2,678 | 2,997 | 7.6 | 15.6 | 74 | 176 | 4,306 | 9,649 | 0.099 | 62 | 239 |
|  | 2 | new | 130.7 | 95.7 | 2,789 | 2,996 | 22.4 | 39.7 | 71 | 154 | 3,299 | 3,361 | 0.035 | 60 | 226 |
|  | 3 | 0.5.0 | 193.3 | 156.3 | 2,567 | 2,997 | 8.1 | 16.6 | 70 | 170 | 4,398 | 9,627 | 0.099 | 68 | 236 |
|  | 4 | new | 142.0 | 104.7 | 2,810 | 2,990 | 23.0 | 40.7 | 67 | 154 | 3,254 | 3,308 | 0.034 | 65 | 266 |
|  | 5 | 0.5.0 | 193.7 | 153.3 | 2,788 | 2,998 | 8.1 | 16.9 | 74 | 179 | 4,378 | 9,648 | 0.098 | 76 | 232 |
|  | 6 | new | 153.3 | 109.7 | 2,735 | 2,996 | 23.3 | 41.0 | 71 | 157 | 3,299 | 3,311 | 0.035 | 72 | 297 |
| HTTP/2, 60,000/s | 1 | 0.5.0 | 80.4 | 58.7 | 55,990 | 59,920 | 8.2 | 23.3 | 198 | 657 | 3,295 | 4,519 | 0.029 | 60 | 227 |
|  | 2 | new | 68.2 | 45.5 | 52,515 | 59,909 | 13.2 | 30.0 | 159 | 496 | 2,167 | 3,107 | 0.014 | 56 | 236 |
|  | 3 | 0.5.0 | 82.5 | 60.0 | 56,051 | 59,928 | 8.7 | 25.9 | 201 | 673 | 3,295 | 4,562 | 0.028 | 63 | 227 |
|  | 4 | new | 66.5 | 44.5 | 52,401 | 59,888 | 12.9 | 28.7 | 167 | 544 | 2,201 | 3,151 | 0.014 | 55 | 226 |
|  | 5 | 0.5.0 | 81.8 | 59.1 | 55,638 | 59,895 | 8.6 | 24.6 | 186 | 652 | 3,295 | 4,575 | 0.028 | 62 | 230 |
|  | 6 | new | 82.6 | 54.6 | 55,498 | 59,894 | 14.1 | 32.4 | 165 | 500 | 2,193 | 3,162 | 0.015 | 63 | 231 |
| Relay, 60,000/s | 1 | 0.5.0 | 95.5 | 75.4 | 55,780 | 59,920 | 8.9 | 40.2 | 181 | 628 | 3,295 | 4,592 | 0.029 | 64 | 234 |
|  | 2 | new | 88.4 | 64.6 | 57,061 | 59,876 | 16.3 | 54.3 | 158 | 509 | 2,163 | 3,343 | 0.017 | 66 | 227 |
|  | 3 | 0.5.0 | 111.7 | 86.9 | 51,344 | 59,913 | 14.0 | 72.7 | 189 | 647 | 3,296 | 4,503 | 0.025 | 73 | 262 |
|  | 4 | new | 83.9 | 62.1 | 55,745 | 59,789 | 17.5 | 42.2 | 168 | 508 | 2,144 | 3,119 | 0.014 | 64 | 226 |
|  | 5 | 0.5.0 | 101.5 | 80.0 | 56,075 | 59,914 | 10.8 | 67.6 | 204 | 665 | 3,343 | 4,577 | 0.027 | 72 | 243 |
|  | 6 | new | 104.1 | 76.5 | 56,102 | 59,887 | 22.0 | 212.0 | 161 | 519 | 2,228 | 3,273 | 0.014 | 74 | 351 |
| Relay, 3,000/s | 1 | 0.5.0 | 382.0 | 352.3 | 2,713 | 2,998 | 4.5 | 10.6 | 59 | 166 | 3,513 | 11,971 | 0.5 | 89 | 231 |
|  | 2 | new | 153.7 | 118.7 | 2,590 | 2,993 | 20.9 | 40.7 | 63 | 139 | 3,345 | 4,191 | 0.057 | 79 | 233 |
|  | 3 | 0.5.0 | 376.7 | 344.3 | 2,747 | 2,997 | 4.5 | 10.8 | 58 | 169 | 3,516 | 11,926 | 0.5 | 97 | 314 |
|  | 4 | new | 129.3 | 97.7 | 2,746 | 2,992 | 21.4 | 39.9 | 64 | 137 | 3,228 | 3,647 | 0.043 | 70 | 238 |
|  | 5 | 0.5.0 | 418.3 | 379.0 | 2,770 | 2,998 | 4.9 | 11.0 | 58 | 166 | 3,511 | 11,889 | 0.49 | 107 | 246 |
|  | 6 | new | 177.0 | 130.3 | 2,788 | 2,991 | 22.9 | 41.7 | 61 | 141 | 3,321 | 3,747 | 0.043 | 92 | 255 |
| Browsers, 25,000/s | 1 | 0.5.0 | 168.0 | 146.8 | 21,237 | 22,860 | 53.2 | 88.6 | 111 | 374 | 3,139 | 4,131 | 0.02 | 189 | 239 |
|  | 2 | new | 174.4 | 151.3 | 20,349 | 22,858 | 55.3 | 93.7 | 112 | 320 | 2,168 | 3,087 | 0.016 | 191 | 236 |
|  | 3 | 0.5.0 | 186.1 | 161.4 | 20,150 | 22,861 | 55.0 | 95.7 | 111 | 369 | 3,179 | 4,117 | 0.02 | 196 | 227 |
|  | 4 | new | 176.0 | 153.0 | 20,749 | 22,870 | 55.0 | 86.5 | 117 | 312 | 2,199 | 3,117 | 0.016 | 187 | 227 |
|  | 5 | 0.5.0 | 185.8 | 160.6 | 20,088 | 22,879 | 54.8 | 89.6 | 109 | 374 | 3,144 | 4,123 | 0.02 | 196 | 365 |
|  | 6 | new | 181.8 | 157.4 | 20,315 | 22,863 | 55.8 | 90.1 | 112 | 319 | 2,089 | 2,993 | 0.016 | 195 | 244 |
| Bulk, the highest rate | 1 | 0.5.0 | 42.4 | 24.8 | 159,247 | 180,114 | 25.6 | 193.5 | 512 | 1,731 | 3,428 | 4,388 | 0.007 | 28 | 230 |
|  | 2 | new | 49.6 | 29.8 | 137,444 | 154,411 | 77.8 | 456.7 | 452 | 951 | 3,454 | 4,391 | 0.0066 | 30 | 230 |
|  | 3 | 0.5.0 | 47.4 | 28.1 | 125,591 | 152,962 | 20.4 | 160.8 | 465 | 1,450 | 3,373 | 4,335 | 0.0077 | 30 | 241 |
|  | 4 | new | 60.2 | 35.8 | 113,260 | 129,991 | 98.8 | 356.4 | 400 | 735 | 3,513 | 4,572 | 0.0068 | 33 | 235 |
|  | 5 | 0.5.0 | 49.4 | 29.0 | 119,052 | 149,245 | 18.4 | 203.8 | 452 | 1,395 | 3,414 | 4,485 | 0.0081 | 30 | 232 |
|  | 6 | new | 46.9 | 28.1 | 142,611 | 167,163 | 68.6 | 264.2 | 446 | 755 | 3,364 | 4,392 | 0.0069 | 31 | 248 |
| Bulk, 60,000/s, five copies | 2 | new | 54.7 | 33.3 | 56,110 | 59,757 | 28.5 | 46.6 | 150 | 807 | 3,773 | 4,757 | 0.012 | 28 | 243 |
|  | 4 | new | 74.2 | 43.3 | 55,910 | 59,740 | 31.9 | 55.6 | 148 | 781 | 3,806 | 4,802 | 0.012 | 33 | 241 |
|  | 6 | new | 68.4 | 41.1 | 56,011 | 59,803 | 31.2 | 54.0 | 156 | 825 | 3,910 | 4,944 | 0.012 | 33 | 226 |

## Beside Janus

Janus 0.7.152 (c5599358) was a release build, without its metrics exporters, and ran with jemalloc. It was both Leader and Helper, each with its own
PostgreSQL 15, one copy of the data, no TLS and no garbage collection. splitsum had 3 + 3 nodes with their defaults. The two took turns on 8 cores of a virtual
Zen 5 with IFMA. Both synced their writes, to an ext4 in memory, so neither paid for a real disk.

```sh
splitsum fleet --dir D TASK --rate 5000 --seconds 30 --connections 1000 --at HOUR --json
```

The task was Histogram(32) under DAP-09, and the fleet had other cores. Each run began on new data with 5 s of the same load in another hour, and then `ANALYZE`.
CPU is that of all servers' processes, from then until a second after the last report was summed. Each time, `splitsum collect` returned the fleet's
exact totals of 150,000 reports.

This set is of 0044f9e2. Other work used some of the machine's other cores.

| | CPU, µs | Leader | Its database | Helper | Its database | Summed after, s | p50, ms | p99, ms | Bytes to disk | All processes, MB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Janus | 1,152 | 426 | 351 | 209 | 166 | 31.6 | 70 | 209 | 22,967 | 1,189 |
| splitsum | 111 | 88 |  | 23 |  | 31.2 | 17 | 30 | 3,357 | 174 |
| Janus | 972 | 368 | 292 | 176 | 137 | 31.9 | 58 | 164 | 22,834 | 1,169 |
| splitsum | 118 | 94 |  | 25 |  | 31.2 | 17 | 29 | 3,333 | 172 |
| Janus | 971 | 367 | 289 | 179 | 135 | 31.5 | 58 | 181 | 22,881 | 1,176 |
| splitsum | 116 | 92 |  | 24 |  | 31.1 | 17 | 30 | 3,355 | 172 |

Janus took 10.4, 8.2 and 8.4 times the CPU. Its latency and memory follow largely from the settings below, which were chosen for CPU.
[Janus 0.7.135](figures-of-0.4.0.md#against-janus) once took only 667 to 785 µs, beside 116 to 131 for splitsum 0.3.0. No tuning here came near that, and the cause
is not known. **So the rise from six times to eight is mostly Janus's figure, and no gain of ours.**

A first set ran while the machine's other cores were overloaded, with ce7a5a91 and two small changes. Janus fell some seconds behind in it.

| | CPU, µs | Leader | Its database | Helper | Its database | Summed after, s | p50, ms | p99, ms | Bytes to disk | All processes, MB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Janus | 1,282 | 425 | 418 | 237 | 202 | 40.8 | 4,588 | 8,454 | 22,015 | 1,131 |
| splitsum | 163 | 133 |  | 30 |  | 33.0 | 33 | 72 | 4,318 | 197 |
| Janus | 1,207 | 410 | 384 | 234 | 180 | 39.5 | 2,785 | 7,406 | 22,289 | 1,111 |
| splitsum | 153 | 124 |  | 29 |  | 32.9 | 29 | 66 | 4,100 | 205 |
| Janus | 1,191 | 401 | 379 | 232 | 180 | 34.9 | 1,802 | 2,720 | 22,762 | 1,166 |
| splitsum | 153 | 125 |  | 28 |  | 31.9 | 26 | 52 | 4,008 | 202 |

### Tuning it

PostgreSQL had `shared_buffers=1GB`, `max_wal_size=8GB`, `work_mem=32MB`, `random_page_cost=1.1` and no JIT. Janus made and looked for jobs every second, with
16 workers. The rest was chosen from single runs of 12 to 20 s on the busy machine, and the last row was kept. A profile of it was flat. Before `ANALYZE`,
PostgreSQL spent much of its time in scanning indexes, which is why that time is left out.

| Reports a job | Job creators | Uploads a write | `autovacuum_naptime`, s | CPU, µs |
|--:|--:|--:|--:|--:|
| 500 | 4 | 250 | 5 | 1,338 |
| 1,000, with 8 shards for 32, and writes after 250 ms for 100 | 1 | 250 | 5 | 1,506 |
| 250 | 2 | 250 | 60 | 1,326 |
| 500 | 1 | 500 | 60 | 1,311 |
| 500 | 2 | 250 | 60 | 1,326 |
| 500 | 2 | 250 | 20 | 1,287 |
