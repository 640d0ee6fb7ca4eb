# One cause, one alarm

In 0.5.0 a Helper's outage raised an alarm for each task on each node: 602 lines with 200 tasks, and 14,459 alarms with 6,000.

| Option | Outcome |
|---|---|
| List only 20 of a kind | Bounded, but one outage is still up to 21 lines for each node, and can hide another Helper's. Kept only as a last bound. |
| One alarm for each kind | Hides a task whose job is too large among 99 with a wrong token. |
| Have every caller name its cause | Exact, but a refusal's cause is a peer's free text, so the callers would have the same problem. |
| **Join by kind, Helper and the detail's plain words** | Chosen. Callers still raise and clear their own symptoms, so no alarm ends earlier than before. `status` can join the alarms of 0.5.0's nodes too. |

The last is a heuristic, but it decides only how trouble is shown. Nodes name five tasks each, so the cluster's count of tasks
is a lower bound. An exact one would need every name in every reply.

## Charts

A node's samples are in memory, so the sum fell after a restart. Keeping them on disk would add a stored format, and would not
help while the node is down. Dropping every partial sum would blank the chart for the whole of an outage. So a sum says how many
nodes it covers, the page shades the partial ones and draws them dotted, and an open page keeps the fullest that it has seen.
