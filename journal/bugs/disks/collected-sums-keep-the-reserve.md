# A Leader stayed full after its sums were collected

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Late reports of two histograms of 10,000 give each lane sums for six days of hours. The reserve grows
by eight times the sums, so the Leader's small disks stop taking uploads, as they should. Everything is then collected,
to exact totals, which frees the sums. With no backlog and no sums left, uploads must be taken again. All settings are
the defaults. It needs root.

**Cause.** `background.rs:65` uses an old checkpoint's size. Placement and learners ignore room
(`replica/requests.rs:187`).

The first of those is this bug's. A state of over 16 MB was saved again only after as much log, or a day, and a full Leader writes no log.

**Fix.** A disk that is short of room saves such a state at the usual interval, if any entry has been applied since.

**Cost.** Within 384 MB of the reserve, a large state that changes is written each 30 s.

**Test.** `tests/cases/disks/collected-sums-keep-the-reserve`. An upload was taken 13 s after the collection.

Since [long sums cool](../../decisions/cold-sums.md), the case uses many short ones, and checks that each lane's state is large. With the long ones it no longer
reached the bug, and failed in CI for not reaching the reserve.
The new form passed three runs, and failed on a build without the fix.
