# A Leader with many tasks stayed busy while its Helper was away

A known issue of release 0.6.0, listed by a model.

**How it showed.** The whole backlog was listed and packed every 3 s, though none of it could be sent.

**Cause.** The sweep asked whether a partner's line was open only after listing its reports.

**Fix.** The sweep over what was left behind skips the sound tasks of partners whose line is failing. Every five minutes
it looks at all, so that expired reports still go.

**Cost.** During an outage, such reports are dropped up to five minutes later. Each round still visits the partner's
tasks, though not their reports.

**Test.** `a_backlog_is_left_alone_while_the_helper_is_away`, which now also demands that the backlog goes soon after
the outage.
