# The Helper's end rejected stored reports that were dated a little ahead

**Found by** a model tester, who ended a task as the manual advises: at the Leader, and then at the Helper.

**How it showed.** 100 of 200 acknowledged reports came from clients whose clocks were two minutes fast. They were rejected as
`task_expired`, though the manual says that stored reports still count.

**Cause.** The Leader takes timestamps up to five minutes ahead. The Helper gives 5 s of notice, and judged by the timestamp alone.

**Fix.** In a job from splitsum's Leader, which `splitsum-time` shows, the Helper takes timestamps for five minutes past its end. That
Leader refuses uploads once it has heard of the end, so these were all taken before. It also saves the reports of a Leader that hears a
little late, as when one node's link fails just then. Any other Leader is held to the timestamp, as DAP says. So is one of 0.4.0, or one
behind a proxy that strips that header.

**Not taken.** Five minutes of notice by default. Uploads would go on for that long after `task end`.

**Cost.** None.

**Test.** `reports_that_were_taken_with_a_date_just_past_the_end_count`, in the simulator.
