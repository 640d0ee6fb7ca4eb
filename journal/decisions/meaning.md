# Metrics with a meaning

**The problem.** A model that tried splitsum as a telemetry engineer would got exact arrays. Twenty metrics took a second schema of edges and labels,
which nothing tied to the task. A client with last month's edges would have miscounted without a sign.

| Where the meaning lives | Verdict |
|---|---|
| A file of its own | Nothing notices when two copies differ. |
| DAP-18's `task_info` | It has 255 bytes, changes the wire, and DAP-09 lacks it. |
| The task's options, hashed into its bound ID | Chosen. The Helper's operator also sees what it agrees to. |

**Edges** are doubles of at most 15 digits. `serde_json` may read a longer one a unit off in its last place, which would change the ID. An edge belongs to the
bucket below it, as in Prometheus. Dimensions are sorted by name, since JSON tools reorder members.

**A group's count.** A mean by group needs each group's count. With an entry of 0 or 1 for that, one dishonest report could add `max` to the count, and
so could noise. So each report adds `max`, and the collector divides. A rate by group is a histogram, whose proof allows only one group.

**Quantiles with noise.** Raising negative totals to 0 fills an empty tail with noise: at epsilon 1, ninety empty buckets gain about 130 reports on paper, which
moves the p95 of 1,000 far into that tail. So the running sum keeps them, and the range covers each bucket where it is within two deviations of the rank. The test
demands that 95% of 2,000 ranges hold the truth. No value is interpolated inside a bucket, since that would show a precision that the data lack.

**`1.250`** is refused without `--decimal-point`, as it already was for whole numbers. A report cannot be taken back.

It adds about 900 lines of product code, and deletes about 60.
