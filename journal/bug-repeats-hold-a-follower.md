# One repeated upload a second stopped a follower

**Found by** a model tester, working on the clients. 0.4.0 has it too.

**How it showed.** One client sent the same report of a short hour again and again. The follower never joined that hour to the next, which was full, and so
printed nothing more. `status` showed no problem.

**Cause.** A follower joins an hour once the Leader calls it `short`, which took an instant with no report pending. A lone report is pending for over a second.

**Fix.** The node that is polled also calls an interval short once its reports have kept ending for 30 s, none has counted, and none has
waited 10 s. It needs format 5. The last rule keeps an outage of the Helper from passing for that, since duplicates end without the Helper. Having the follower join after a time
limit was the other way, but it would then have merged the hours of every long outage.

**As designed.** The joined batch is still held for up to ten minutes, since the repeats look like a rush. Valid late reports still keep the hour `filling`,
until they have filled it.

**Cost.** Each poll of such an interval also lists the task's runs and jobs in every lane.

**What remains.** A second model tester showed that valid reports which arrive amid the junk are missed until they have counted, or waited 10 s. A follower may then
join an hour that would just have filled or, if the next is in another batch, name it as skipped. The hour stays open. A follower could refuse to skip on this kind of
`short`, if the Leader told it apart. That was not tried.

**Test.** `waiting::a_report_that_is_repeated_without_end_does_not_hide_that_its_batch_is_short_unless_others_are_held_up` in the simulator.
`waiting::valid_reports_that_have_just_come_amid_repeats_keep_their_batch_from_being_called_short` is expected to fail.
