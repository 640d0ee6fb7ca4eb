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

## Finer points, as of format 6

| Run on | What happens |
|---|---|
| the Leader | The command fails if a lane has not heard of an end at once, since that lane may still take uploads: run it again. If a later end passes while the Leader is down, uploads get 503 until it [believes the time](../../docs/internals/architecture.md#time). |
| the Helper | It asks the Leader, which ends the task for good and then answers. Until then the Helper counts every report, and its `task list` says "asked of the Leader". A Leader of 0.5.0 stops taking uploads, but never answers. |
| the Helper, with `--drop-reports` | It rejects every report dated from the end on, whatever the Leader has acknowledged. A Leader of other software cannot be asked, so have it end the task first, and then use this. |

The Leader also refuses uploads for as long as its Helper has ended or withdrawn the task alone. It hears of that within seconds from
splitsum, and within a minute from other software.

For ten minutes after a step of the clocks, or a stop of the whole cluster for over two, an end that is not at once is
refused. Give longer notice if the Leader has hundreds of nodes or tasks, or cannot reach the Helper. With other software, or a
cache in front of the Helper's `hpke_config`, have the Leader end the task first.
