# What the fixes after 0.6.0 cost

`splitsum bench --mode http2 --rate 60000 --seconds 10`, in three alternating runs of release builds on an idle machine. All were exact.

| For one report | fd195ca8 | 99799afa |
|---|--:|--:|
| CPU, µs | 72.9 (69.3–73.5) | 76.3 (70.1–81.6) |
| p50, ms | 13.1 (13.1–13.5) | 13.9 (13.5–14.2) |
| p99, ms | 30.2 (30.2–31.5) | 33.5 (30.6–33.8) |
| Bytes between nodes | 2,160 (2,139–2,204) | 3,301 (3,298–3,302) |
| Bytes to disk | 3,105 (3,075–3,145) | 4,288 (4,274–4,291) |

The bytes match the removal of the thin standby. No fix was measured by itself.

## Later

The same command, in five alternating runs on a busier host. All were exact. Only the bytes clearly differ, by as much as before.

| For one report | fd195ca8 | 17676325 |
|---|--:|--:|
| CPU, µs | 86.6 (80.2–88.9) | 87.6 (75.7–95.6) |
| p50, ms | 15.4 (14.5–17.4) | 15.2 (13.5–24.4) |
| p99, ms | 42.2 (34.0–46.3) | 50.7 (34.3–128.5) |
| Bytes between nodes | 2,198 (2,185–2,221) | 3,297 (3,295–3,326) |
| Bytes to disk | 3,149 (3,148–3,169) | 4,290 (4,272–4,331) |

## With the last fixes

The same command, in five alternating runs. All were exact. Syncs of the log also rose, from 0.0139 to 0.0181 for one report.

| For one report | fd195ca8 | e426fefa |
|---|--:|--:|
| CPU, µs | 68.1 (64.1–72.9) | 70.9 (62.8–74.3) |
| p50, ms | 13.2 (13.1–13.4) | 13.2 (12.8–13.4) |
| p99, ms | 31.0 (29.8–34.0) | 30.3 (29.7–35.1) |
| Bytes between nodes | 2,167 (2,155–2,173) | 3,302 (3,299–3,304) |
| Bytes to disk | 3,103 (3,086–3,124) | 4,265 (4,251–4,294) |
