# One repeated upload a second stopped a follower

**Found by** a model tester, working on the clients. 0.4.0 has it too.

**How it showed.** One client sent the same report of a short hour again and again. The follower never joined that hour to the next, which was full, and so
printed nothing more. `status` showed no problem.

**Cause.** A follower joins an hour once the Leader calls it `short`, which took an instant with no report pending. A lone report is pending for over a second.

**A first fix.** The node that is polled also called an interval short once its reports had kept ending for 30 s, none had counted, and none had
waited 10 s. A second model tester showed that this missed valid reports which had just come amid the junk. A follower then joined an hour that was about
to fill or, if the next was in another batch, named it as skipped.

**Fix.** After those 30 s the node holds the poll until every report that was pending at its arrival has ended, and says `short` only if none of them has counted.
So `short` means the same with junk as without: no report that was acknowledged before the poll still waits. The limit of 10 s is gone, and no two
clocks are compared. It needs format 5.

| Also weighed | Why not |
|---|---|
| The follower joins after a time limit | It would merge the hours of every long outage. |
| A mark on this kind of `short`, on which no follower skips | Junk would again hold a follower for good at a short hour before another's batch. |
| Judging the reports that were pending at an earlier poll | Polls can go to any node, so that one may be older than the request. |

**Each node watches for itself.** That can give no false `short`, since the watch only starts the wait, and both go by the lanes' counts. Nor do a new leader or junk at
other nodes change those. But a node forgot an interval after 30 s, so polls that a balancer spread over many nodes never completed a watch. It now remembers for an hour.
`a_node_that_gets_one_poll_in_many_minutes_sees_junk_too` pins it.

**As designed.** The joined batch is still held for up to ten minutes, since the repeats look like a rush. Valid late reports still keep the hour `filling`,
until they have filled it.

**Cost.** Such a poll is held for up to 8 s, and lists the task's runs and jobs in every lane five times a second meanwhile. If reports take longer than that,
the stage stays `filling`. It also does for an attended job, which would lapse during the hold, and which only prints the stage.

**Tests.** In the simulator's `waiting`: `a_report_that_is_repeated_without_end_does_not_hide_that_its_batch_is_short_unless_others_are_held_up` and
`valid_reports_that_have_just_come_amid_repeats_keep_their_batch_from_being_called_short`.
