# Testing a date before sending it

Both drafts let the Leader send a report again that the Helper has called too early, and splitsum relied on that. Janus
stores the ID of such a report, and calls the retry a replay. The retries also wrote to both operators' disks for as long
as a clock was wrong, so a full Leader could never drain.

Janus 0.7.135 was the Helper, with its clock 150 s behind, its usual tolerance of 60 s, and buckets of one minute:

| Leader | Of 1,000 reports |
|---|---|
| 0.2.0 | All were rejected as `report_replayed`, and the alarm blamed the clients. |
| With date tests | All waited, under an alarm that named the clocks, and the collected totals were exact. |

| Option | Why not, or why |
|---|---|
| Hold reports by the time in `Date` | A proxy may set it, and it says nothing of the Helper's tolerance. |
| Test dates only after a sign of skew | A skew below the alarm's minute can exceed a Helper's tolerance, and a proxy's right `Date` can hide any skew. |
| Test before every job | It doubles the requests of small jobs. |
| Test any date later than the last that passed | Chosen. |

A splitsum Helper gives its cluster time, so one test covers five minutes of dates, and stands until a real report is
called too early. That is safe because such a Helper judges a retry afresh. Any other Helper's verdict is trusted for
5 s. If its clock falls behind within those seconds, the jobs then sent are still lost to a Helper like Janus. Nothing
short of a test for each job narrows that, and no test closes it.

The test comes before a job's claims, so waiting reports stay in their queues and cost no entry. A lane's state does not
know its reports' timestamps, only their buckets, so an attempt must read the log to learn that it is too early. Treating
that as an ordinary failure would have narrowed the task's window and held back older reports too. The planner instead
leaves alone, for 5 s, the runs that reach the same bucket and arrived no sooner.

Successor jobs remain, for the moment between a test and a job, and for a Helper that refuses test jobs.
