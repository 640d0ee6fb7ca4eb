# Some tests failed now and then

**Found by** a model-made run of the checks on a busy machine.

`reports_wait_while_a_url_differs_and_count_after_a_repair` saw 20 pending for 10. The ledger counts copies, and a write that
takes over 60 ms also goes to a second lane, so the test was wrong. That cause is from reading the code. It now demands that
every stored copy waits, and that the batch counts ten.

Two more tests then failed for that cause, with 30 waiting and 19 stored for 10:
`a_task_with_a_mistyped_helper_is_withdrawn_and_offered_again` and
`refused_uploads_fail_the_status_check_and_are_in_the_ledger_after_a_stop`. They now allow for copies too.
`a_full_leader_behind_haproxy_serves_collectors_and_tells_clients_to_come_back` had a connection refused. By reading, it
uploaded to a restarted node before that listened, so it now waits.

`the_timing_check_sees_a_difference_of_a_few_percent` once reached a t of 8, where it needs 10, beside the other steps that
only compute. It measures time, so it and the two checks that it vouches for now run alone. No limit was changed.

`a_full_leader_keeps_its_free_space_under_load_until_the_helper_lets_it_drain` once lost exactly its limit of 128 KiB. Each
shard's first checkpoint comes 22 to 31 s after its node starts, and writes about 40 KB of IDs that were claimed before the disk
was full. The measurement began at about 30 s, and the losses of four runs came in steps of that size. It now begins once every
group has a checkpoint, and four runs then lost nothing at all. A one-time write before that checkpoint is no longer seen.

In another run of it, 85 reports with large sums drained during the second measurement, and took 25 MB where 17 were allowed. By
reading, the bound allowed for their log entries, but not for the checkpoint of the same sums. A first attempt waited longer before
measuring, and an independent model refused that as a change of timing. What it proposed instead stands: draining may also take the
measured growth of the saved state, up to the size of the drained reports, and space that was gained earlier no longer hides a loss.
A second model checked that. The bound is looser than before by the measured growth alone, and at most by the drained reports' size.
Reports drained in 1 of 5 runs, and took 78 KB of 387 KB. No leak could be planted during a drain, since none came when one was tried. A leak
of 12 KB a second, planted while nothing drained, failed the test. The other runs lost 78 to 106 KB of the 128 KiB. That is no growth: each minute's
watermark takes a block in each of 20 logs, which the next checkpoints give back, and a run of 100 s lost about as much as one of 15 s.

It could still have failed wrongly. A trace of one disk showed the watermark's 80 KB, and 16 KB more for each shard whose old checkpoint waited a second for the next look at its log.
Three of those at once would have reached the limit. An old checkpoint is now deleted as soon as the log is purged: samples a second apart saw 5 of them go in a run of 190 s, and 64 in one of 320 s before. The test is unchanged.
`compaction::the_checkpoint_before_the_logs_new_start_is_deleted_without_waiting_for_the_next_check` pins that.

`old_copies_of_every_disk_serve_nothing_until_recover_and_status_says_why` failed 1 run in 3, when node 3's copy held more of a lane
than node 1's. `recover` rightly left that lane to node 3, so the test now follows that advice. As first written it excused any failure
that came with advice, and, by reading, would have failed at the second node, where the other groups are up. It now allows no other objection,
and the second `recover` must succeed. `recover_on_the_oldest_copy_names_the_nodes_that_hold_more_and_succeeds_there` takes that path every
time, and fails if `recover` overrules a fuller replica. Before that change, 3 of 8 runs failed within two minutes of each other on a shared machine. Two had
lost a node's folder of marks, and one never became healthy. `local up` sweeps the marks of a folder that it cannot see, so
another program with its own view of `/tmp` may have done that. This is a guess. Later, six tests in four processes failed within one minute,
and five of them had lost marks. Nothing in this project's tests has such a view.

The case `refused-withdrawal-ends-the-task` once ran for minutes, because each of its uploads waited for the key of a Helper that the
case had stopped. A timeout of 3 s ended that, but let an upload that was never sent pass for a try. The case now saves the keys first, and demands
that every upload is sent.

`no_upload_fails_behind_haproxy_while_each_node_is_restarted_in_turn` had 990 connections time out. The fleet allows 2 s to
connect. The cause is a lack of CPU. It failed in 4 of 13 runs at a load of 100 to 200 on 32 cores, and in 4 of 4 when it also shared its cores with
busy loops. In a run that failed, the kernel's figures showed the fleet's senders and the nodes' main threads waiting for a core for nine tenths of the time.
A wrong guess was that the fleet alone starved: with its threads favoured, the test failed too. CI ran it beside every other slow test of
operators, and now gives it a step of its own.

It later failed once in that step too, on a virtual machine that was otherwise quiet: 327 connections of the pooled fleet timed out, and none of the 300 a second that another fleet
made through the same haproxy. So the nodes answered, and the pool's one sending thread was probably slow. With that thread held to a quarter of a core, the test failed in the same way.
The pool now has four threads, with the same rate, connections and limits, and passed with each of them held alike. A wrong guess was its first handshakes, which keep the thread busy
for 1.75 s: they come before the run, and slowing them alone changed nothing.

`everything_survives_a_restart_of_every_node` once failed 1 run in 12, in an earlier release, and its output was not kept. It has since passed 712 of 712 runs: at a load of
25 to 160, with 16 copies on two cores, and with its process paused at random for up to 0.6 s. It was later made to fail, as told below, and was not changed.

**`triple-waits-for-stranger`** cut the power once `status` was healthy, which it also is while shards still spread. A group that is changing its voters
waits for every node, as the manual says. In twelve runs on a busy machine, it failed in just the three in which a shard was moving. Its set-up now waits
until none is, as its description had always claimed.

At a load of about 150 on 32 cores, 2 of 3 runs of the whole `hosts` suite failed. `a_lead_returns_only_to_a_node_that_has_caught_up_in_every_group` twice
found that node 1 no longer led. Once each, `a_killed_leader_is_replaced_and_gets_the_lead_back` got no answer to a proposal, and
`a_node_that_returns_skips_the_entries_that_nothing_needs` found an entry that it should have skipped. At a load of about 50 the suite passed 3 of 3.

A model then ran those three and `everything_survives_a_restart_of_every_node` twenty at a time on two cores, beside six busy loops of a higher priority, and read the logs of the failures.

| Test | Failed | Cause |
|---|---|---|
| `a_lead_returns_only…` | 27 of 55 | A starved leader is elected out, or stands back and hands over. Node 3 may then lead, or hang in a vote instead of a purge. Some failures were [a real bug](../collect/stuck-follower-holds-a-proposal.md), which is fixed. |
| `a_node_that_returns_skips…` | 1 of 74 | Node 2 won an election, and still had the entries that node 1 had dropped. |
| `everything_survives…` | 3 of 117 | Elections during its proposal of 3 MB, before any restart. Its outcome was unknown, or no leader lasted. |
| `a_killed_leader…` | 0 of 141 | Not repeated. An election during its proposal would fit. |

With ticks of 30 ms, a stall of 180 ms starts an election, and each of these tests takes for granted that there is none but its own. The nodes were right to hold them, so the tests were wrong.

A model later made them fail on demand, and replaced them. Stopping the whole process does not do it, since nodes count their own ticks. It stopped one runtime's thread at a time with `ptrace`, for 150 to 700 ms,
about twice a second. Two more tests measured by the clock, and those did fail when the process was stopped for seconds. No limit, tick or workload was changed.

| Test | Failed before | After | Change |
|---|---|---|---|
| `a_killed_leader…` | 4 of 150 | 0 of 150 | A proposal is made again if an election or a closed connection left it in doubt. Only such a proposal may show twice. |
| `everything_survives…` | 14 of 150 | 0 of 150 | The same. |
| `a_node_that_returns_skips…` | 11 of 100 | 1 of 600 | The same, and only node 1 can reach the node that returns. The one failure, in which node 1 kept the entries, was not explained. |
| `a_lead_returns_only…` | 31 of 40 | 0 of 100 | The followers' calls are cut while it is set up, so nobody is elected. It then demands that node 1 hands nothing over, and allows for a lost quorum. |
| `a_witness_that_hangs…` | 8 of 12 | 0 of 12 | Its ticks pass only while every node runs. |
| `…over_three_ticks` | 20 of 36 | 0 of 36 | The same. |

A second model checked these, and found them too lenient. A doubt is now excused only if some thread is seen to stand still, ticks are counted on the test's own thread, and a lost quorum needs both followers silent.
Under the same stalls, the six then passed all of 60, 60, 36, 36, 6 and 36 runs.

The fourth and the fifth still fail if the rule that they pin is taken out of the code. Cutting all the followers' calls at once was a failed attempt: node 1 then sometimes stood back, with nobody to take over.

**The rest of that suite is still open.** Most of its tests propose once, and take an unknown outcome for a failure. At a load of 200 to 270 on 32 cores, three runs failed 1, 1 and 4 of 142, none of them twice and none of these six.
Making every proposal tolerant would weaken the tests in which a fault must leave no doubt, so each needs its own reading. Test: `stalls::a_plain_proposal_outlasts_a_leader_that_stands_still`, which is expected to fail.

**`stalled_streams_are_limited_over_all_connections_and_refuse_no_other_stream`** once had its proxy's connection closed, which led to
[a bug of the node's](../http/proxy-is-taken-for-a-hoarder.md). Of six copies of it on two cores, one failed because a newcomer waited 6 s.

**`junk_in_very_many_buckets_is_read_in_parts_and_not_for_each_job`** failed in 13 of 200 runs, whatever the load, with six reads for three. The test was wrong: it counted the reads of all
nodes, and the rule is for each. In 10 of 200 later runs a second node read too. In the two traces that were read, another node had led the lane since the restart. A wrong guess was that a write had been
hedged, which explained 1 run. The test now demands the same numbers of the node that reads most.
