# Copying a stuck backlog fast enough

One partner's Helper was suspended on real disks of 2.4 GB, with 1.2 GB of room. Its backlog stopped at three quarters, as
designed. Another partner's uploads then got 503 for minutes, since its finished reports are freed only once the whole backlog
has been copied past them.

We guessed that the share was too large. The larger cause was that a lane copied one run for each commit, while uploads share
their commits. On a starved machine that was about 5 MB/s of copies beside 27 MB/s of uploads.

| Design | 132,000 reports of 18 KB, at 27 MB/s |
|---|---|
| One run a commit, and three times the room | 28,420 stored |
| Rounds of 16 MB, and the room less 384 MB | All stored, after 77,840 retries |

Most of those retries came from the share itself. Copies take room for a few seconds, and the healthy partner's few waiting
reports were then over its share too. So what the log holds besides waiting reports now counts only against the largest backlog,
and the margin for copies is 1 GB.

No checkpoint parts a round, so a round is a 64th of the room and the backlog at most. A lone partner still has one run copied at
a time, since we have not timed rounds for it.

A log for each partner would need no copying, but a lane's one log is what lets uploads share a sync. We did not build it.

The price is that one of several partners can wait out an outage with half of the disks, where it had three quarters. This added
about 145 lines to the product, and deleted 41.

## A stall that rounds did not cause

On a starved machine, `a_paused_task_stops_no_other_while_its_reports_fit` stalled for good in three runs of eight, and we blamed the
rounds. But the build before them stalled in seven of seven.

One stalled cluster had 174 MB of backlog, and logs of 213 to 230 MB. Part of the difference lay behind the oldest report, and was too
little to be worth a move. The rest lay between that report and the checkpoint before it, where the lane does not count it. Together they
took the last of the room, so no upload came to make another move worth it.

| Design | Verdict |
|---|---|
| Count the log in front of the oldest report | The leader sees only its own checkpoints. Copying also leaves new log in front, so it might never end. |
| Give checkpoints a higher priority | That makes the stall rarer, but is no way out of it. |
| Copy the backlog once more when the lane stands still at its reserve | Built in about 80 lines, and left out. |

That copy came after 5 s, then after four times as long each time, and only for a backlog that had moved before. It freed the log: in
two of three starved runs, logs were 3 to 16 MB larger than the backlog, against 30 to 37 MB without it. But all three runs still failed.
The backlog grew into the freed room, to 197 to 213 MB of 243. We take that to be the paused task's clients, which still retry after the
test has stopped their load at 146 MB.

It was also unsafe. It began in each of three watched runs of `a_full_leader_keeps_its_free_space_under_load_until_the_helper_lets_it_drain`,
where a full Leader should write nothing. Those passed, but a fourth, starved run failed, as two disks lost 15 MB. And a lane's new leader
would not know what had moved. A better design would have each replica tell its leader how much log a copy would free.
