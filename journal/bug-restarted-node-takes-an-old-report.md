# Open: a restarted node took a report that was 11 s too old

Found by a model tester, in a recorded run before 0.7.0. It was seen once, and there was no time to repeat it or try a fix.

**How it showed.** A node that had started 11 s before, on an old disk and with the Helper down, accepted a replay 11 s past
`max_report_age`. No double count followed.

**Cause.** Unknown. `ClusterClock::bounds` gives a report the benefit of any doubt about the time.
