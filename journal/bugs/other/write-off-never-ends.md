# A write-off never ended if the lost part of a run had no report

Found by a model tester, by reading, before 0.7.0. It was shown on the state machine, and not on real processes.

**Cause.** When a job takes the start of a growing run, the rest begins at the next entry, which may hold none of its reports. `WriteOff`
refused to remove no report, so the run went on needing log that `recover` had lost.

**Fix.** It refuses only if there is neither a run nor a job to remove. That costs nothing.

**Test.** `a_run_whose_lost_start_has_no_report_needs_that_log_no_more`.
