# Runs against the Janus server

Janus 0.7.135 (commit `e977a408`) ran unmodified, with PostgreSQL 15, as the Helper and then as the Leader.
[Conformance](../../docs/reference/conformance.md#results-against-other-implementations) has the conclusions.

In each role, three splitsum nodes and one Janus operator
ran on one machine, with tasks from [`task import`](../../docs/guides/importing.md#with-another-implementation). `splitsum fleet` sent 3,000
reports a second, a tenth of them invalid and a tenth repeated, with `--foreign-helper` when Janus was the Helper.
`splitsum collect` fetched each batch twice, and every count and total was the fleet's.

| Run | Reports | Types |
|---|---|---|
| No faults | 30,000 | Count, Sum of 16 bits, SumVec of 8 × 8 bits, Histogram(32) |
| Each splitsum node killed in turn under load, and the last left down | 75,000 | SumVec, Histogram |

As the Leader, Janus reached the splitsum nodes through nginx on loopback.

## Janus 0.9

Its main branch (commit `05630af9e`) ran on loopback with PostgreSQL 15. Two test crates were left out of the build, and its protocol code was unmodified.
Before the dialect, no report counted in either role: it puts a length before a job's list, which the draft dropped in version 16.

| Option | Verdict |
|---|---|
| Tell the two layouts apart by the body | The four bytes are otherwise the start of a report's ID, so a client could pick how its job is read. |
| A third draft in the table | Its clients and cryptography are DAP-18's, and a public file with another number would shut our own older clients out. |
| A setting of the task, with its own row of rules | Chosen. |

Its client sends any number of reports in one request, and gives up on 413. Reading such a body in pieces would have had no limit, but a malformed end would then
be refused after earlier reports were stored. So the body is still read whole, up to 16 MiB, and only in this dialect, since the defences against stalled
strangers are sized for 4 MiB.

In each role, Janus's client library and `splitsum upload` sent reports, and Janus's collector library and `splitsum collect` read every batch.

| Tasks | Reports | Result |
|---|---|---|
| Count, Sum, SumVec and Histogram, with a `task_interval`, and an empty, a binary or a shared `task_info` | 500 each | exact |
| Our URL without `v18/`; an interval that had ended; Janus's Helper deferring | 500 each | exact |
| 3,000 SumVec reports in one request | 3,250 | exact |
| Histogram of 400, epsilon 0.5 | 120 | a deviation of 8.1 and 8.3, for a stated 8.0 |
| SumVec of 400 up to 2, epsilon 0.5 | 120 | 4,811 and 4,491, for a stated 4,800 |

## Finer points, as of format 6

The Leader polls a Helper that defers after 250 ms, and then at doubling gaps up to its `Retry-After`. A wait that runs
out makes the next twice as long. `task check` waits only 3 s.

## Format 8, under faults

A model tester ran commit 5f72c201 against Janus 0.9 and 0.7.152, each as Leader and as Helper. Eight runs took 138 kills and pauses of nodes,
followers, Janus and PostgreSQL. They covered all four types, by time and by `batch_size`, with `collect`, `--each`, `--follow`, `--next` and
`--all`. Every total matched the record of acknowledged reports, and the checker caught a planted wrong value. One run stalled for two minutes, and
[a narrow link was badly used](../bugs/partners/size-tests-waste-a-narrow-link.md). Janus's own client, noise, expiry and restores were not tried.
