# A lane stayed a voter short for ten minutes, though its backlog had drained

**Found** by `full-spare-takes-control`, which failed once in CI: one lane had two voters after 127 s. By reading, release 0.8.0 has the bug too.

**How it showed.** With 36 more reports just before the voter's death, one of three runs failed in the same way. The spare's learner had stopped at entry 416 of 435, with 74 MB
free. The lane's leader kept 24 MB of finished reports for it, which the other voter had deleted long before.

**Cause.** Two rules each waited for the other. A learner on a tight disk [refuses reports](lost-node-spends-the-reserve.md) until the backlog has drained, and expects a snapshot then. A leader
keeps its log for twenty checkpoint intervals for a follower that is alive, has a healthy disk, and lacks little.

The case met this seldom. A lane's last reports leave its log up to 45 s after their upload, and the spare comes after about 45 s. The spare must also have a few megabytes to lose: in the usual run it
has 116 MB, and a backlog makes it full, for which a leader keeps nothing. The failures had 130 and 132 MB. The first guess, that the stored votes or the answers only once synced were to blame, was wrong.

**Fix.** A leader notes which entry a follower has refused. While that follower still needs the entry from the log, it holds the log no longer than a silent one does. The leader then also
takes a checkpoint in each interval, though a large state would wait for three. Without that, a third of the case's runs took about 80 s, and not 35.

**Rejected.** Keeping no log for any learner that is down to its reserve. Control's learner usually is, and one that is slower than the checkpoints would get one snapshot after another.

**Test.** `a_learner_that_waits_for_room_gets_a_snapshot_once_the_backlog_has_drained`.
