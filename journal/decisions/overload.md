# Whom to refuse when the Leader is overloaded

**Problem.** Two aims conflict. A refused upload from a browser is lost data, so the Leader should queue on disk rather than
refuse. But at three times its capacity a cluster should still aggregate at 80% of its peak. On separate machines, single
reports did both: 44,000/s of a 45,000/s peak, because reading a request costs more than verifying it, and the connections
fill. Bulk uploads did not. The Leader stored 85,000/s and aggregated 37,000/s of a 90,000/s peak, while its backlog grew.

**Options.**

| Option | Why not |
|---|---|
| Leave it to the disk budget | Throughput returns only once the disks are full, which may be hours of results running late. |
| Refuse when the backlog is old | A Helper's outage also makes it old, and must refuse nothing. So does the drain after one. |
| Give verification a higher priority than uploads | Every upload then waits behind jobs, at any load. It helps nothing when the network is the limit. |
| Pace bulk uploads by finished bytes, only while jobs succeed and are late | Chosen. |

In an outage no job succeeds, so nothing is paced. In a drain more finishes than arrives, so there is always credit. A lone
report is never paced. The wait comes before the body is read, so a paced upload costs almost nothing.

**What it gives up.** A Helper that is slow but working now slows bulk senders too, where the Leader's disk could have taken
their reports. They get 503 with `Retry-After`, and are servers that retry.

`separate-machines.md` has the runs.

## A wait on the wrong counter

The overload test once failed while it measured the throttled Leader's capacity: `reports_aggregated_total` never reached the
20,000 reports that were sent. That run's ledger was gone, so a stall could not be ruled out for it. Five repeats of that phase alone
all drained within 78 s. In eight more, with the nodes also paused for 6 s at a time, the ledger had 20,000 every time, while the
metric stopped short in three (18,795, 19,080 and 19,874). A driver counts a job only if it hears that its `FinishJob` applied. The
test now waits on the ledger, with the same limits. A second model read the change and found it as strict.
