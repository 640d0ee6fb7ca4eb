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
