# Open: collected sums keep the reserve

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Late reports of two histograms of 10,000 give each lane sums for six days of hours. The reserve grows
by eight times the sums, so the Leader's small disks stop taking uploads, as they should. Everything is then collected,
to exact totals, which frees the sums. With no backlog and no sums left, uploads must be taken again. All settings are
the defaults. It needs root.

**Cause.** `background.rs:65` uses an old checkpoint's size. Placement and learners ignore room
(`replica/requests.rs:187`).

**Fix.** None has been tried yet.

**Test.** `tests/cases/collected-sums-keep-the-reserve`, expected to fail.
