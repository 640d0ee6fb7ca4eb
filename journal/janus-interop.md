# Runs against the Janus server

Janus 0.7.135 (commit `e977a408`) ran unmodified, with PostgreSQL 15, as the Helper and then as the Leader.
[Conformance](../docs/conformance.md#results-against-other-implementations) has the conclusions.

In each role, three splitsum nodes and one Janus operator
ran on one machine, with tasks from [`task import`](../docs/tasks.md#with-another-implementation). `splitsum fleet` sent 3,000
reports a second, a tenth of them invalid and a tenth repeated, with `--foreign-helper` when Janus was the Helper.
`splitsum collect` fetched each batch twice, and every count and total was the fleet's.

| Run | Reports | Types |
|---|---|---|
| No faults | 30,000 | Count, Sum of 16 bits, SumVec of 8 × 8 bits, Histogram(32) |
| Each splitsum node killed in turn under load, and the last left down | 75,000 | SumVec, Histogram |

As the Leader, Janus reached the splitsum nodes through nginx on loopback.
