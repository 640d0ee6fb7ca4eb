# The figures of b80844cf

**Bulk and uneven loads cost about 10% more CPU than on 0.5.0,** and more in every pair. No profile was taken, so the cause is not known.
HTTP/2, the relay and low rates cost less. At high rates the nodes send each other a third fewer bytes.

The commands and the kind of machine are those of [the earlier figures](figures-after-0.5.0.md#method), without the highest rate. Release
builds of 0.5.0 (589f3813) and b80844cf ran in turns, under the newer build's fleet. The virtual cores waited at most 0.6 s for the host in
each turn. Still, the yardstick took over 300 µs before 8 of the 42 runs, four of each build, against about 230 µs otherwise.

## Medians

| Load | 0.5.0's CPU, µs (range) | New | Ratio of medians | The pairs' ratios | p99, ms | Largest node, MB | Bytes between nodes, a report |
|---|--:|--:|--:|--:|--:|--:|--:|
| Bulk, 60,000/s | 54 (48 to 55) | 60 (59 to 62) | 1.11 | 1.09 to 1.29 | 17 → 43 | 163 → 170 | 3,304 → 2,217 |
| Pooled and uneven, 60,000/s | 80 (76 to 80) | 88 (86 to 93) | 1.10 | 1.08 to 1.17 | 38 → 68 | 216 → 203 | 3,905 → 2,660 |
| Pooled, 3,000/s | 206 (160 to 224) | 156 (150 to 172) | 0.76 | 0.67 to 0.98 | 17 → 41 | 73 → 71 | 4,333 → 3,271 |
| HTTP/2, 60,000/s | 86 (85 to 89) | 75 (74 to 81) | 0.87 | 0.84 to 0.95 | 26 → 34 | 188 → 161 | 3,295 → 2,177 |
| Relay, 60,000/s | 109 (106 to 110) | 89 (87 to 99) | 0.82 | 0.80 to 0.89 | 59 → 63 | 185 → 163 | 3,295 → 2,199 |
| Relay, 3,000/s | 416 (413 to 449) | 160 (146 to 181) | 0.38 | 0.32 to 0.43 | 11 → 41 | 58 → 61 | 3,513 → 3,308 |
| Browsers, 25,000/s | 205 (199 to 206) | 192 (181 to 212) | 0.93 | 0.88 to 1.06 | 100 → 92 | 112 → 115 | 3,169 → 2,094 |

The two builds' ranges overlap for browsers and for pooled at 3,000/s.

## Every run

Every total was exact, every run sustained, and 100.00% of uploads accepted at the first try. No report was pending for more than 3 s, and
the fleet was never the limit. Bytes are for one report.

| Load | Turn | Build | CPU, µs | The Leader's part | Summed/s | Accepted/s | p50, ms | p99, ms | Largest node, MB | Bytes between nodes | Bytes to disk | Yardstick, µs |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Bulk, 60,000/s | 1 | 0.5.0 | 48.0 | 29.2 | 52,219 | 59,927 | 5.0 | 15.6 | 163 | 3,305 | 4,209 | 227 |
|  | 2 | new | 62.1 | 35.5 | 52,284 | 59,715 | 20.6 | 42.5 | 157 | 2,223 | 3,110 | 233 |
|  | 3 | 0.5.0 | 55.1 | 33.1 | 55,844 | 59,937 | 5.3 | 18.3 | 163 | 3,304 | 4,227 | 231 |
|  | 4 | new | 59.9 | 35.7 | 55,224 | 59,661 | 21.1 | 45.1 | 173 | 2,217 | 3,093 | 333 |
|  | 5 | 0.5.0 | 53.8 | 33.2 | 55,661 | 59,905 | 5.5 | 17.2 | 161 | 3,304 | 4,209 | 389 |
|  | 6 | new | 59.3 | 35.7 | 55,916 | 59,716 | 21.2 | 43.3 | 170 | 2,192 | 3,062 | 232 |
| Pooled and uneven, 60,000/s | 1 | 0.5.0 | 75.5 | 53.0 | 52,775 | 59,907 | 13.4 | 38.1 | 219 | 3,903 | 5,069 | 227 |
|  | 2 | new | 87.5 | 61.5 | 52,550 | 59,865 | 20.0 | 52.2 | 203 | 2,660 | 3,853 | 231 |
|  | 3 | 0.5.0 | 79.9 | 56.5 | 50,762 | 59,935 | 14.4 | 37.9 | 206 | 3,907 | 5,064 | 318 |
|  | 4 | new | 93.1 | 66.2 | 50,781 | 59,872 | 21.1 | 70.7 | 203 | 2,695 | 3,903 | 247 |
|  | 5 | 0.5.0 | 79.5 | 56.7 | 50,326 | 59,923 | 14.5 | 39.4 | 216 | 3,905 | 5,069 | 245 |
|  | 6 | new | 86.2 | 61.0 | 51,291 | 59,902 | 18.8 | 67.6 | 184 | 2,643 | 3,841 | 231 |
| Pooled, 3,000/s | 1 | 0.5.0 | 159.7 | 125.0 | 2,740 | 2,997 | 7.6 | 15.7 | 73 | 4,333 | 9,545 | 226 |
|  | 2 | new | 156.3 | 114.0 | 2,556 | 2,989 | 23.2 | 41.0 | 71 | 3,333 | 3,336 | 246 |
|  | 3 | 0.5.0 | 206.0 | 164.3 | 2,805 | 2,999 | 8.4 | 16.9 | 71 | 4,312 | 9,646 | 243 |
|  | 4 | new | 171.7 | 123.7 | 2,887 | 2,997 | 24.1 | 41.5 | 72 | 3,271 | 3,335 | 358 |
|  | 5 | 0.5.0 | 224.0 | 181.3 | 2,687 | 2,997 | 8.6 | 18.8 | 76 | 4,373 | 9,768 | 242 |
|  | 6 | new | 150.3 | 111.0 | 2,899 | 2,996 | 23.3 | 40.7 | 70 | 3,268 | 3,275 | 228 |
| HTTP/2, 60,000/s | 1 | 0.5.0 | 85.4 | 62.2 | 55,864 | 59,940 | 9.0 | 27.3 | 193 | 3,295 | 4,529 | 236 |
|  | 2 | new | 73.8 | 49.0 | 56,719 | 59,934 | 13.2 | 35.8 | 161 | 2,161 | 3,119 | 253 |
|  | 3 | 0.5.0 | 85.6 | 62.1 | 55,831 | 59,932 | 9.2 | 25.6 | 188 | 3,295 | 4,553 | 242 |
|  | 4 | new | 80.9 | 53.6 | 56,293 | 59,813 | 14.0 | 33.5 | 169 | 2,177 | 3,117 | 366 |
|  | 5 | 0.5.0 | 89.0 | 64.2 | 55,457 | 59,930 | 9.2 | 24.8 | 178 | 3,295 | 4,526 | 374 |
|  | 6 | new | 74.8 | 49.2 | 56,462 | 59,854 | 13.2 | 33.5 | 161 | 2,183 | 3,139 | 228 |
| Relay, 60,000/s | 1 | 0.5.0 | 105.7 | 83.0 | 55,306 | 59,924 | 11.1 | 59.4 | 185 | 3,295 | 4,584 | 232 |
|  | 2 | new | 89.3 | 65.8 | 55,304 | 59,876 | 17.3 | 58.9 | 161 | 2,165 | 3,169 | 238 |
|  | 3 | 0.5.0 | 110.2 | 85.1 | 55,213 | 59,941 | 12.4 | 82.9 | 191 | 3,296 | 4,535 | 308 |
|  | 4 | new | 98.5 | 72.0 | 56,174 | 59,895 | 20.0 | 67.6 | 172 | 2,199 | 3,188 | 237 |
|  | 5 | 0.5.0 | 109.1 | 85.4 | 55,733 | 59,884 | 12.3 | 54.0 | 175 | 3,294 | 4,528 | 227 |
|  | 6 | new | 87.0 | 64.7 | 55,917 | 59,860 | 16.4 | 63.0 | 163 | 2,214 | 3,299 | 229 |
| Relay, 3,000/s | 1 | 0.5.0 | 413.3 | 378.3 | 2,718 | 2,997 | 4.7 | 10.7 | 57 | 3,511 | 11,961 | 248 |
|  | 2 | new | 160.0 | 117.7 | 2,795 | 2,995 | 21.9 | 41.2 | 66 | 3,361 | 4,093 | 227 |
|  | 3 | 0.5.0 | 415.7 | 381.7 | 2,751 | 2,998 | 4.9 | 11.4 | 58 | 3,513 | 11,978 | 227 |
|  | 4 | new | 180.7 | 134.7 | 2,765 | 2,992 | 22.5 | 42.0 | 60 | 3,308 | 3,965 | 239 |
|  | 5 | 0.5.0 | 449.3 | 407.3 | 2,601 | 2,996 | 4.9 | 10.8 | 58 | 3,562 | 12,092 | 241 |
|  | 6 | new | 145.7 | 110.7 | 2,592 | 2,995 | 21.8 | 40.4 | 61 | 3,308 | 3,640 | 227 |
| Browsers, 25,000/s | 1 | 0.5.0 | 206.0 | 178.1 | 20,218 | 22,865 | 57.9 | 100.4 | 110 | 3,169 | 4,113 | 235 |
|  | 2 | new | 181.4 | 157.5 | 20,757 | 22,851 | 55.6 | 89.1 | 113 | 2,086 | 3,003 | 226 |
|  | 3 | 0.5.0 | 199.2 | 173.8 | 20,071 | 22,847 | 56.8 | 102.4 | 112 | 3,176 | 4,122 | 238 |
|  | 4 | new | 211.7 | 181.6 | 20,535 | 22,862 | 59.4 | 107.5 | 117 | 2,143 | 3,069 | 362 |
|  | 5 | 0.5.0 | 205.2 | 178.2 | 20,351 | 22,869 | 57.9 | 96.3 | 113 | 3,156 | 4,125 | 233 |
|  | 6 | new | 191.8 | 165.6 | 21,667 | 22,879 | 56.8 | 91.6 | 115 | 2,094 | 3,013 | 237 |

## The allocator is not the cause

The first guess was that giving freed pages back after 1 s, and not 10, had made reports dearer. The same binary ran both ways in turns, on another
such machine. The ranges overlap, so the setting stays. [An earlier build](../decisions/thin-standby.md) had taken 0.94 and 1.02 of 0.5.0's CPU, so part of the
tenth may be noise.

| Load | 10 s: CPU, µs | 1 s | Six nodes' memory, MB (medians) |
|---|--:|--:|--:|
| Bulk, 60,000/s | 55, 52, 55, 52 | 51, 51, 57, 57 | 587 → 509 |
| Pooled and uneven, 60,000/s | 81, 84, 83, 84 | 87, 87, 85, 80 | 623 → 459 |
