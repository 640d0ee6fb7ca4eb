# Restarts of one node added up to a lag that passed for a step of the clocks

Found by a model tester, before 0.7.0. Release 0.6.0 has it too.

**How it showed.** Control's leader was restarted three times, 68 s apart. It then acknowledged an upload that was a
minute past `max_report_age`.

**Cause.** For ten minutes after its start, a node's proven time counted on from the watermark, which is up to a minute
old. The node took the lead back and moved the watermark to that, so each restart lost up to a minute more.

**Fix.** In those ten minutes a voter asks the other voters for their proven time, and counts on from the latest. Any of
them could have led and moved the watermark there, so nothing new is trusted. No wall clock is involved.

**Turned down.** The time that a Helper keeps in `mark_dir`: a reboot clears it, and it includes a restore's date.

**What remains.** If all voters restart together again and again, none has a proof, and each such stop counts
for up to a minute more than it lasted. The time is then in doubt, as after one longer stop.
`brief_stops_of_the_whole_cluster_add_up_to_no_lag_of_the_watermark` is expected to fail. Keeping plain proven time in
`mark_dir` should mend it where no machine reboots. That was not tried.

**Cost.** Two small calls every 3 s, while a new voter's proven time lags. A voter of 0.6.0 gives no answer.

**Tests.** `tests/cases/clocks/restarts-of-one-node-stop-time`, which fails without the fix, and
`restarts_of_controls_leader_add_up_to_no_lag_of_the_watermark`.
