# Hearing that the Helper has ended a task

The options were weighed by a model, by reasoning and in the simulator.

## The problem
In 0.3.0 a Leader never learned of a Helper's `task end` or `task withdraw`. Its `task check` passed, and it acknowledged
uploads that the Helper then rejected. A withdrawal was also a look at the ledger followed by a command, so jobs that
were under way counted reports in between, and a task that had been withdrawn under load released 4,818 of 40,000.

## How the Leader hears
| Option | Verdict |
|---|---|
| From the verdicts of real jobs | Too late by design: a quiet task learns only by losing a report. Anybody can also provoke `task_expired` with a timestamp. |
| A test job for every task, every few seconds | It forges a report each time, which takes tens of milliseconds for the longest types. Other software counts each as a rejected report. |
| An empty job as a question | Cheap, but it is a malformed request in another operator's logs, once for each task. |
| A digest of all starts and ends on `hpke_config`, and a test job when it changes | Chosen. It is one GET a second for each Helper. A stale or forged digest can only cause a test or delay one. |

A test's answer used to come from the Helper node's cache. The digest could then come from a current node and the answer from
a stale one, and the change would be missed for good. So a test now reads control.

## What it does with the news
The first idea needed no new state: the Leader would end the task itself. But an end is for ever, and a Helper that moves to a
new cluster ends the task on its old one. So the Helper's end is a field of its own, which the next test can clear.

Some uploads arrive between the Helper's command and the Leader's news. Letting the Helper take timestamps a little past its
end would have saved them. It would also let the old server of a moved task count part of the new server's first bucket, which
is the leak that starts exist to stop. So an end is exact, and a Helper's default end is five seconds ahead.

## Withdrawal
Expiring all of the task's buckets would have reused an existing rule, but the ledger would then call its waiting reports
`expired` where the manual says `task_expired`. Control instead refuses to make a batch of a withdrawn task, and to withdraw a
task that has one. One log orders the two.

What is left: the Leader acknowledges doomed uploads for as long as it cannot reach the Helper, since it cannot tell an end from an outage.
