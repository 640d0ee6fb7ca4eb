# A follower exited at an end that was later put off

Found by a model tester, on release 0.6.0.

**How it showed.** A Helper of other software called the task expired for a while. The follower exited with 0, and had
100 reports of 300.

**Cause.** The Leader took either operator's end as final, for a task and for a short batch.

**Fix.** It goes by its own end, or a splitsum Helper's, which is only ever brought forward.

**Cost.** After another Helper's end, a follower goes on, and a short batch waits for `max_report_age`, until the
Leader's operator runs `task end`.

**Test.** `tests/cases/collect/follower-exits-at-a-passing-end`.
