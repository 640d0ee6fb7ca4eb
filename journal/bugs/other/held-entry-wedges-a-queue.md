# Withdrawing one task stranded another's reports

Found by two model testers at once: one who tried to break [the withdrawal's hold](../tasks/admin-calls-race.md), and one who checked a record
of requests. No release had it.

**How it showed.** With no fault, `task withdraw w` met one upload to `w` while task `t` had traffic. `t` then stopped aggregating for good, with
`log_incomplete` on every lane. Of 30,000 acknowledged reports 3,110 counted, and the hour gave no result. No total was wrong, since the
reader compares what it finds with the run's count.

**Cause.** A lane turns away an entry that has a section of a held task, but the entry stays in its log. A run is a range of the log, and the next
upload's run grew across that entry, so the reader found reports that the run did not list. The hold's test had checked the upload's reply, and
never counted the reports.

**Fix.** Such an entry ends the run of each queue that could admit one of its sections, as a refused late section already did.

**The same mistake elsewhere.** An entry is also turned away before a lane has its watermark, when no run exists yet. A section of a closed
bucket is left out, and neither a bucket nor an ended task opens again. A full disk refuses an entry before it is logged.

**Cost.** One more run for each queue at a withdrawal.

**Test.** `no_run_reaches_across_an_entry_that_was_turned_away_for_any_tasks_hold`, which failed without the fix. Both testers' scripts pass.
