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

Rounds of a fixed size then stalled `a_paused_task_stops_no_other_while_its_reports_fit` for good, in one run of two. No checkpoint
parts a round, so its spent copies stayed in front of the oldest report. A round is now a 64th of the room and the backlog at most.
It still stalled in two runs of six on a starved machine, whose checkpoints came 10 s apart. So a lone partner, whose backlog has no
share, still has one run copied at a time.

A log for each partner would need no copying, but a lane's one log is what lets uploads share a sync. We did not build it.

The price is that one of several partners can wait out an outage with half of the disks, where it had three quarters. This added
about 145 lines to the product, and deleted 41.
