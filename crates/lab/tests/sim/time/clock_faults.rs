//! Clocks that are wrong or are stepped: what the operators are told, and that cluster time keeps up.

use std::sync::Arc;

use aggregator::AlarmKind;
use dap::Interval;
use state::{
    GroupId, NodeId,
    control::{GiveUp, Seal},
};
use tokio::time::sleep;

use crate::harness::*;

#[test]
fn the_leader_raises_an_alarm_while_the_helpers_time_is_wrong() {
    for error in [-120, 120] {
        each_draft(async |sim, task| {
            let (time, _) = sim.past(task);
            sim.upload(NodeId(1), &sim.reports(task, time, 1)).await;
            sim.drain(task).await;
            assert!(!sim.leader.has_alarm(AlarmKind::HelperClock));
            sim.set_clocks(&sim.helper, error);
            sleep(secs(6)).await;
            sim.upload(NodeId(1), &sim.reports(task, time, 1)).await;
            sim.drain(task).await;
            assert!(sim.leader.has_alarm(AlarmKind::HelperClock));
            sim.set_clocks(&sim.helper, 0);
            until("it ends without another job", async || !sim.leader.has_alarm(AlarmKind::HelperClock))
                .await;
        });
    }
}

#[test]
fn a_cluster_raises_an_alarm_while_its_clocks_disagree() {
    // The fourth node is not one of control's voters.
    for wrong in [NodeId(2), NodeId(4)] {
        scenario(Setup { nodes: [3, 4], ..Setup::new([]) }, async |sim| {
            assert!(!sim.helper.has_alarm(AlarmKind::ClocksDisagree));
            sim.helper.host(wrong, |host| host.clock_error_secs = -600);
            until("it is raised", async || sim.helper.has_alarm(AlarmKind::ClocksDisagree)).await;
            let mut alarms = sim.helper.nodes().into_iter().flat_map(|node| node.alarms());
            assert!(
                alarms.any(|alarm| alarm.detail.starts_with(&format!("the clock of helper-{}", wrong.0)))
            );
            sim.helper.host(wrong, |host| host.clock_error_secs = 0);
            until("it ends", async || !sim.helper.has_alarm(AlarmKind::ClocksDisagree)).await;
        });
    }
}

/// Runs `test` on a task of hourly buckets, once a collector waits for the present hour, which has enough reports.
fn with_this_hour_awaited(test: impl AsyncFn(&Sim, &Arc<TaskInfo>)) {
    for draft in DRAFTS {
        let spec = TaskSpec { precision_secs: 3600, max_age_secs: 3600, ..TaskSpec::new(draft) };
        scenario(Setup::new([spec]), async |sim| {
            let task = sim.task(0);
            sim.skip(secs(3600 - sim.leader.time().0 % 3600)).await;
            let hour = Interval::of(task.dap.bucket_of(sim.leader.time()));
            sim.store(&task, sim.leader.time(), 2).await;
            sim.drain(&task).await;
            // The next hour is empty, so a step could have it given up.
            let mut jobs = [hour, Interval::of(hour.end)].map(|interval| sim.collection(&task, interval));
            for job in &mut jobs {
                sim.keeps_waiting(job, secs(1)).await;
            }
            let keep_polling = async {
                loop {
                    sim.poll(&mut jobs[0]).await;
                    sleep(secs(1)).await;
                }
            };
            tokio::select! {
                biased;
                () = test(sim, &task) => {}
                () = keep_polling => {}
            }
        });
    }
}

fn is_sealed(sim: &Sim) -> bool {
    !sim.leader.committed::<Seal>().is_empty()
}

#[test]
fn a_brief_step_of_all_the_leaders_clocks_closes_nothing_even_if_its_nodes_restart() {
    for restarts in [false, true] {
        with_this_hour_awaited(async |sim, task| {
            let time = sim.leader.time();
            sim.set_clocks(&sim.leader, 4 * 3600);
            sim.leader.ids().into_iter().filter(|_| restarts).for_each(|id| sim.leader.restart(id));
            sleep(secs(300)).await;
            assert_eq!(sim.deliver(&sim.reports(task, time, 1)).await, [Upload::Stored]);
            sim.set_clocks(&sim.leader, 0);
            sleep(secs(6)).await;
            assert!(!is_sealed(sim) && sim.leader.committed::<GiveUp>().is_empty());
            assert!(sim.leader.watermark() <= sim.leader.time());
            assert_eq!(sim.deliver(&sim.reports(task, time, 1)).await, [Upload::Stored]);
        });
    }
}

#[test]
fn a_node_that_restarts_during_a_step_either_way_takes_what_the_others_take() {
    for days in [9, -9] {
        each_draft(async |sim, task| {
            sim.set_clocks(&sim.leader, days * DAY_SECS as i64);
            sleep(secs(500)).await;
            sim.leader.restart(NodeId(2));
            sleep(secs(10)).await;
            for id in sim.leader.ids() {
                assert_eq!(sim.upload(id, &sim.reports(task, sim.helper.time(), 1)).await, [Upload::Stored]);
            }
            sim.set_clocks(&sim.leader, 0);
            sim.drain(task).await;
            assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 3);
        });
    }
}

#[test]
fn a_lasting_step_closes_and_expires_nothing_while_the_helpers_clock_does_not_agree() {
    for is_reachable in [true, false] {
        with_this_hour_awaited(async |sim, task| {
            if !is_reachable {
                sim.wire.proxy(|_| Act::Unreachable);
            }
            sim.set_clocks(&sim.leader, 9 * DAY_SECS as i64);
            sleep(secs(800)).await;
            sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
            sleep(secs(800)).await;
            assert!(!is_sealed(sim) && sim.leader.committed::<GiveUp>().is_empty());
            assert!(sim.leader.watermark() <= sim.helper.time());
            assert_eq!(sim.deliver(&sim.reports(task, sim.helper.time(), 1)).await, [Upload::Stored]);
        });
    }
}

#[test]
fn reports_from_the_future_that_a_step_lets_in_hold_no_others_back() {
    for is_reachable in [true, false] {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            sim.store(task, time, 2).await;
            sim.drain(task).await;
            if !is_reachable {
                sim.wire.proxy(|_| Act::Unreachable);
            }
            sim.set_clocks(&sim.leader, 365 * DAY_SECS as i64);
            sleep(secs(6)).await;
            let times = [time.plus(300 * DAY_SECS), time.plus(200 * DAY_SECS), time];
            for _ in 0..3 {
                sim.upload(NodeId(1), &times.map(|time| sim.reports(task, time, 1)).concat()).await;
            }
            sleep(secs(30)).await;
            sim.set_clocks(&sim.leader, 0);
            sleep(secs(6)).await;
            sim.heal();
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 5);
        });
    }
}

/// Stops one operator for a weekend. Two of its nodes come back, one with a clock that still shows the time of the stop.
fn come_back_with_one_clock_behind(sim: &Sim, stopped: &std::sync::Arc<Cluster>) {
    const STOP_SECS: i64 = 60 * 3600;
    stopped.ids().into_iter().for_each(|id| stopped.crash(id));
    [&sim.leader, &sim.helper].into_iter().for_each(|cluster| sim.set_clocks(cluster, STOP_SECS));
    stopped.host(NodeId(2), |host| host.clock_error_secs = -STOP_SECS);
    [NodeId(1), NodeId(2)].into_iter().for_each(|id| stopped.start(id));
}

#[test]
fn after_a_long_stop_one_voter_down_and_one_clock_behind_refuse_nothing_and_stop_nothing() {
    each_draft(async |sim, task| {
        come_back_with_one_clock_behind(sim, &sim.leader);
        let (time, batch) = sim.past(task);
        sim.store(task, time, 4).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn after_a_long_stop_of_the_helper_one_voter_down_and_one_clock_behind_stop_nothing() {
    each_draft(async |sim, task| {
        come_back_with_one_clock_behind(sim, &sim.helper);
        until("the Helper has a time", async || sim.helper.is_ready()).await;
        sim.store(task, sim.past(task).0, 4).await;
        sleep(secs(120)).await;
        assert!(sim.counts(&sim.leader, task).await.aggregated > 0, "nothing is counted");
    });
}

/// Other software does not give its time, and may take "too early" as final.
#[test]
fn nor_do_they_if_the_leader_runs_other_software() {
    each_draft(async |sim, task| {
        come_back_with_one_clock_behind(sim, &sim.helper);
        until("the Helper has a time", async || sim.helper.is_ready()).await;
        let (verdicts, _) =
            ForeignLeader::new(sim, task).aggregate(&sim.reports(task, sim.past(task).0, 2)).await;
        assert_eq!(verdicts, [Ok(()); 2], "current reports are too early");
    });
}

/// A known issue: after a long stop, the seal rightly waits for the Helper's word on the time, but nobody is told.
#[test]
#[should_panic(expected = "the batch has waited without an alarm")]
fn a_batch_that_waits_for_a_foreign_helpers_clock_raises_an_alarm() {
    const STOP_SECS: i64 = 20 * 3600;
    scenario(Setup::new([TaskSpec::new(dap::Draft::V09)]), async |sim| {
        sim.make_helper_foreign().await;
        *sim.wire.strips.lock() = Some("splitsum");
        for cluster in [&sim.leader, &sim.helper] {
            cluster.ids().into_iter().for_each(|id| cluster.crash(id));
            sim.set_clocks(cluster, STOP_SECS);
            cluster.heal();
        }
        until("both serve", async || sim.leader.is_ready() && sim.helper.is_ready()).await;
        let task = sim.task(0);
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 4).await;
        sim.drain(&task).await;

        let (mut job, mut silent) = (sim.collection(&task, batch), Vec::new());
        for error in [None, Some(-STOP_SECS)] {
            *sim.wire.date_error_secs.lock() = error;
            sim.keeps_waiting(&mut job, secs(900)).await;
            if sim.leader.nodes().iter().all(|node| node.alarms().is_empty()) {
                silent.push(error);
            }
        }
        *sim.wire.date_error_secs.lock() = Some(0);
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 4);
        assert!(
            silent.is_empty(),
            "the batch has waited without an alarm, with these errors in `Date`: {silent:?}"
        );
    });
}

#[test]
fn a_helpers_clock_that_is_years_ahead_while_a_voter_is_down_expires_nothing_and_lets_nothing_count_twice() {
    each_draft(async |sim, task| {
        let (leader, (time, _)) = (ForeignLeader::new(sim, task), sim.past(task));
        let [before, during, after] = [(); 3].map(|()| sim.reports(task, time, 1));
        assert_eq!(leader.aggregate(&before).await.0, [Ok(())]);
        sim.helper.crash(NodeId(3));
        sim.helper.host(NodeId(2), |host| host.clock_error_secs = 3650 * DAY_SECS as i64);
        sleep(secs(900)).await;
        assert_eq!(leader.aggregate(&during).await.0, [Ok(())]);
        sim.helper.start(NodeId(3));
        sleep(secs(60)).await;
        let distant = sim.reports(task, time.plus(DAY_SECS), 1);
        let (verdicts, _) = leader.aggregate(&[before, during, after, distant].concat()).await;
        let replayed = Err(dap::Reason::ReportReplayed);
        assert_eq!(verdicts, [replayed, replayed, Ok(()), Err(dap::Reason::ReportTooEarly)]);
        assert!(sim.helper.watermark() <= sim.leader.time());
    });
}

/// Has a Helper's second node run years ahead while the third is down, and sends a job with a distant report to each node.
/// Each set of `restarted` nodes is followed by a minute, and the first is at the moment of the clock's jump.
async fn assert_no_distant_report_counts(sim: &Arc<Sim>, task: &Arc<TaskInfo>, restarted: &[&[u32]]) {
    sim.helper.crash(NodeId(3));
    sim.helper.host(NodeId(2), |host| host.clock_error_secs = 3650 * DAY_SECS as i64);
    for together in restarted {
        together.iter().for_each(|&id| sim.helper.restart(NodeId(id)));
        sleep(secs(60)).await;
    }
    let leader = ForeignLeader::new(sim, task);
    let job = leader.job(&sim.reports(task, sim.past(task).0.plus(2 * DAY_SECS), 1));
    for id in [NodeId(1), NodeId(2)] {
        let reply = sim.helper.serve(id, job.request.clone()).await.unwrap();
        assert_eq!(reply.status(), 503, "a report of the day after tomorrow counts");
    }
    sim.helper.start(NodeId(3));
    assert_eq!(leader.verdicts(&job).await, [Err(dap::Reason::ReportTooEarly)]);
}

#[test]
fn a_helpers_clock_that_is_years_ahead_admits_no_distant_report_while_a_voter_is_down() {
    each_draft(async |sim, task| assert_no_distant_report_counts(sim, task, &[&[]]).await);
}

/// To that node alone this looks like a long stop, after which the later clock is the right one.
#[test]
fn nor_does_it_admit_one_at_a_node_that_has_started_meanwhile() {
    each_draft(async |sim, task| assert_no_distant_report_counts(sim, task, &[&[2]]).await);
    each_draft(async |sim, task| assert_no_distant_report_counts(sim, task, &[&[], &[2], &[1]]).await);
}

/// A known issue: both nodes see just what they would after a long stop with one clock behind, where the report must count.
#[test]
#[should_panic(expected = "a report of the day after tomorrow counts")]
fn nor_does_it_admit_one_after_all_nodes_have_stopped() {
    each_draft(async |sim, task| assert_no_distant_report_counts(sim, task, &[&[], &[1, 2]]).await);
}

#[test]
fn one_clock_that_is_years_ahead_admits_no_distant_report_while_a_voter_and_the_helper_are_down() {
    each_draft(async |sim, task| {
        let (time, _) = sim.past(task);
        let distant = sim.reports(task, time.plus(3000 * DAY_SECS), 1);
        sim.wire.proxy(|_| Act::Unreachable);
        sim.leader.crash(NodeId(3));
        sim.leader.host(NodeId(2), |host| host.clock_error_secs = 3650 * DAY_SECS as i64);
        sleep(secs(20)).await;
        for id in [NodeId(1), NodeId(2)] {
            assert_eq!(sim.upload(id, &distant).await, [Upload::Unknown]);
            assert_eq!(sim.upload(id, &sim.reports(task, time, 1)).await, [Upload::Stored]);
        }
        assert_eq!(sim.counts(&sim.leader, task).await.stored, 2);
    });
}

#[test]
fn restarts_of_controls_leader_add_up_to_no_lag_of_the_watermark() {
    scenario(Setup::new([]), async |sim| {
        for _ in 0..12 {
            sim.leader.restart(sim.leader.leader_of(GroupId::CONTROL));
            sleep(secs(65)).await;
            assert!(sim.leader.watermark() >= sim.leader.time().minus(70));
        }
    });
}

/// A known issue: no voter is left that has proven more than the watermark.
#[test]
#[should_panic(expected = "brief stops have added up")]
fn brief_stops_of_the_whole_cluster_add_up_to_no_lag_of_the_watermark() {
    scenario(Setup::new([]), async |sim| {
        for _ in 0..6 {
            sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
            sleep(secs(65)).await;
        }
        assert!(sim.leader.watermark() >= sim.leader.time().minus(120), "brief stops have added up");
    });
}

#[test]
fn the_watermark_keeps_up_while_controls_lead_changes_every_half_minute() {
    scenario(Setup::new([]), async |sim| {
        for _ in 0..12 {
            sim.leader.restart(sim.leader.leader_of(GroupId::CONTROL));
            sleep(secs(30)).await;
        }
        assert!(sim.leader.watermark() >= sim.leader.time().minus(180));
    });
}

#[test]
fn a_step_seals_at_once_if_the_helpers_clock_agrees() {
    with_this_hour_awaited(async |sim, _| {
        [&sim.leader, &sim.helper].into_iter().for_each(|cluster| sim.set_clocks(cluster, 7200));
        sleep(secs(15)).await;
        assert!(is_sealed(sim));
    });
}

#[test]
fn so_does_it_if_the_helper_takes_seconds_for_each_answer() {
    with_this_hour_awaited(async |sim, _| {
        sim.wire.proxy(|_| Act::Delay(secs(5)));
        [&sim.leader, &sim.helper].into_iter().for_each(|cluster| sim.set_clocks(cluster, 3 * 3600));
        sleep(secs(90)).await;
        assert!(is_sealed(sim));
    });
}

#[test]
fn the_helper_calls_nothing_too_early_just_after_a_suspend() {
    each_draft(async |sim, task| {
        sim.set_clocks(&sim.helper, 3600);
        let reports = sim.reports(task, sim.helper.time(), 2);
        assert_eq!(ForeignLeader::new(sim, task).aggregate(&reports).await.0, [Ok(()); 2]);
    });
}

#[test]
fn the_leader_refuses_no_upload_as_too_early_just_after_a_suspend() {
    each_draft(async |sim, task| {
        for cluster in [&sim.leader, &sim.helper] {
            sim.set_clocks(cluster, 3600);
        }
        for id in sim.leader.ids() {
            assert_eq!(sim.upload(id, &sim.reports(task, sim.leader.time(), 1)).await, [Upload::Stored]);
        }
        sim.finish().await;
    });
}

/// A report that has been too old for ten seconds.
fn just_too_old(sim: &Sim, task: &std::sync::Arc<TaskInfo>) -> Vec<std::sync::Arc<Report>> {
    let edge = sim.helper.time().minus(task.settings.max_report_age_secs + 10);
    sim.reports(task, edge.minus(task.dap.time_precision_secs), 1)
}

#[test]
fn a_node_that_starts_while_the_watermark_is_old_takes_no_report_that_the_others_know_to_be_too_old() {
    each_draft_with(short_lived, async |sim, task| {
        sim.wire.script(|_| Act::Lose);
        // Without a majority, control cannot move the watermark.
        [2, 3].into_iter().for_each(|id| sim.leader.crash(NodeId(id)));
        sleep(secs(300)).await;
        sim.leader.start(NodeId(2));
        let late = just_too_old(sim, task);
        let is_decided = |it: &Vec<Upload>| matches!(it[..], [Upload::Stored | Upload::Refused(_)]);
        let first = until("it decides", async || Some(sim.upload(NodeId(2), &late).await).filter(is_decided));
        assert_eq!(first.await, [Upload::Refused(Refusal::TooLate)]);
    });
}

#[test]
fn nor_does_one_that_starts_between_a_silent_voter_and_a_slow_clock() {
    let adjust = |task: &mut TaskSpec| (task.precision_secs, task.max_age_secs) = (1, 3600);
    each_draft_with(adjust, async |sim, task| {
        sim.wire.script(|_| Act::Lose);
        until("the watermark is old", async || sim.leader.watermark().plus(30) < sim.leader.time()).await;
        sim.leader.crash(NodeId(3));
        sim.leader.host(NodeId(2), |host| host.clock_error_secs = -600);
        sim.leader.restart(NodeId(2));
        let late = just_too_old(sim, task);
        let is_decided = |it: &Vec<Upload>| matches!(it[..], [Upload::Stored | Upload::Refused(_)]);
        let first = until("it decides", async || Some(sim.upload(NodeId(2), &late).await).filter(is_decided));
        assert_eq!(first.await, [Upload::Refused(Refusal::TooLate)]);
    });
}
