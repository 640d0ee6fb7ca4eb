# Disks filled sooner than the outlook of `status` said

**Found by** a model tester, from reading the code.

**How it showed.** With the Helper paused, a node's logs grew faster than the backlog, by which the outlook went:

| Reports | A second | Log for each byte of backlog |
|---|---|---|
| Histogram of 32 | 30 to 1,500 | 1.05 to 1.10 |
| Count | 100 and 800 | 1.3 to 1.4 |

**Cause.** The outlook left out what the log adds to each entry, and that the reserve grows by a twentieth of the logs.

**Fix.** Each lane's growth is scaled by the size of its log on that node over that of its backlog, from 1 to 1.5, and by the
reserve's share (`admin/src/forecast.rs`).

**What did not work.** Reading the logs' sizes twice. They grow in steps, many seconds apart.

**Cost.** Early in a backlog the log still holds finished reports, so a disk may last up to half as long again as is said.

**Test.** `a_disk_fills_with_what_the_log_adds_to_its_reports_and_with_the_reserve`.
