//! Wrong clocks, and what is forgotten as days pass.

mod clock_faults;

use std::time::Duration;

use dap::{Draft, Interval, ProblemType, Reason, Time};
use state::{
    BucketState, NodeId,
    control::{Advance, PauseTask},
    lane::FinishJob,
    shard::Claims,
};
use tokio::time::sleep;

use crate::harness::*;

#[test]
fn a_report_replayed_as_its_id_is_forgotten_after_eight_days_never_counts_twice() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let task = sim.task(0);
        let (leader, (time, batch)) = (ForeignLeader::new(sim, &task), sim.past(&task));
        let reports = sim.store(&task, time, 2).await;
        sim.drain(&task).await;
        sim.skip(secs(7 * DAY_SECS - 900)).await;
        // These copies are admitted in time, and then wait for their claims until the IDs are gone.
        let claims = sim.leader.hold::<Claims>(Leg::Request, None);
        assert_eq!(sim.deliver(&reports).await, [Upload::Stored; 2]);
        sim.skip(secs(DAY_SECS)).await;
        assert_eq!(sim.deliver(&reports).await, [Upload::Refused(Refusal::TooLate); 2]);
        let mut verdicts = Vec::new();
        for _ in 0..25 {
            verdicts.extend(leader.aggregate(&reports[..1]).await.0);
            sim.skip(secs(60)).await;
        }
        verdicts.dedup();
        assert_eq!(verdicts, [Err(Reason::ReportReplayed), Err(Reason::ReportDropped)]);
        drop(claims);
        sim.drain(&task).await;

        for cluster in [&sim.leader, &sim.helper] {
            sim.set_clocks(cluster, -8 * DAY_SECS as i64);
        }
        sim.skip(secs(120)).await;
        assert_eq!(sim.deliver(&reports).await, [Upload::Stored; 2]);
        assert_eq!(leader.aggregate(&reports).await.0, [Err(Reason::ReportDropped); 2]);
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 2);
        assert_eq!(sim.counts(&sim.leader, &task).await.rejected, [(Reason::ReportDropped, 4)].into());
    });
}

#[test]
fn a_report_admitted_at_the_age_limit_outlives_an_outage() {
    each_draft_with(short_lived, async |sim, task| {
        let time = sim.leader.time().minus(task.settings.max_report_age_secs - 60);
        sim.wire.script(|_| Act::Lose);
        sim.store(task, time, 2).await;
        sim.skip(secs(DAY_SECS - 3600)).await;
        sim.heal();
        sim.drain(task).await;
        assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 2);
    });
}

#[test]
fn buckets_without_a_result_expire_and_results_stay() {
    each_draft_with(short_lived, async |sim, task| {
        let (time, collected) = sim.past(task);
        let [open, sealed] = [Interval::of(collected.end), Interval::of(collected.end.next())];
        for minute in 0..3 {
            sim.store(task, time.plus(60 * minute), 2).await;
        }
        sim.collect(task, collected).await.unwrap();
        sim.drain(task).await;
        let outcomes = sim.leader.hold::<FinishJob>(Leg::Request, None);
        sim.store(task, time.plus(120), 1).await;
        let mut job = sim.collection(task, sealed);
        sim.keeps_waiting(&mut job, secs(3)).await;
        sim.skip(secs(task.settings.expire_after_secs + 600)).await;
        drop(outcomes);

        assert!(sim.wait(&mut job).await.unwrap_err().is(ProblemType::BatchInvalid));
        assert!(sim.collect(task, open).await.unwrap_err().is(ProblemType::BatchInvalid));
        assert_eq!(sim.collect(task, collected).await.unwrap().count, 2);
        for cluster in [&sim.leader, &sim.helper] {
            let rows = sim.ledger(cluster, task).await.into_iter();
            let rows = Vec::from_iter(rows.map(|row| (row.state, row.counts.aggregated, row.counts.expired)));
            assert_eq!(
                rows,
                [(BucketState::Collected, 2, 0), (BucketState::Expired, 0, 2), (BucketState::Expired, 0, 3)]
            );
        }
        assert!(
            sim.leader.lanes().into_iter().all(|lane| sim.leader.group(lane, |it| it.pinned_bytes()) == 0)
        );
        sim.finish().await;
    });
}

#[test]
fn operators_whose_clocks_are_ten_minutes_apart_agree_on_each_batch() {
    for clock_error_secs in [[0, 600], [600, 0]] {
        for draft in DRAFTS {
            scenario(Setup { clock_error_secs, ..Setup::new([TaskSpec::new(draft)]) }, async |sim| {
                let (task, now) = (sim.task(0), sim.leader.time());
                for wild in [now.plus(400), Time(u64::MAX)] {
                    assert_eq!(
                        sim.deliver(&sim.reports(&task, wild, 1)).await,
                        [Upload::Refused(Refusal::TooEarly)]
                    );
                }
                sim.store(&task, now.minus(700), 3).await;
                sim.store(&task, now, 3).await;
                sim.finish().await;
                let counts = sim.counts(&sim.leader, &task).await;
                assert_eq!((counts.stored, counts.aggregated), (6, 6));
            });
        }
    }
}

#[test]
fn a_report_from_the_near_future_is_held_until_its_time() {
    for draft in DRAFTS {
        // Sent at once, it would be too early for this Helper.
        scenario(Setup { clock_error_secs: [0, -200], ..Setup::new([TaskSpec::new(draft)]) }, async |sim| {
            let task = sim.task(0);
            sim.store(&task, sim.leader.time().plus(290), 1).await;
            sim.drain(&task).await;
            assert_eq!(sim.counts(&sim.leader, &task).await.aggregated, 1);
        });
    }
}

#[test]
fn one_wrong_clock_or_a_wild_timestamp_moves_nothing() {
    for error in [-1, 1].map(|sign| sign * 400 * DAY_SECS as i64) {
        each_draft(async |sim, task| {
            for cluster in [&sim.leader, &sim.helper] {
                cluster.host(NodeId(1), |host| host.clock_error_secs = error);
            }
            let wild = sim.reports(task, Time(u64::MAX), 1);
            assert_eq!(ForeignLeader::new(sim, task).aggregate(&wild).await.0, [Err(Reason::ReportTooEarly)]);
            sim.skip(secs(300)).await;
            assert_eq!(
                sim.upload(NodeId(1), &sim.reports(task, sim.leader.time(), 2)).await,
                [Upload::Stored; 2]
            );
            sim.finish().await;
            for cluster in [&sim.leader, &sim.helper] {
                assert!((cluster.time().minus(120)..=cluster.time()).contains(&cluster.watermark()));
            }
        });
    }
}

#[test]
fn when_every_clock_leaps_the_watermark_ignores_it_for_ten_minutes_and_then_keeps_its_pace() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let leapt_at = sim.leader.time();
        for cluster in [&sim.leader, &sim.helper] {
            sim.set_clocks(cluster, 400 * DAY_SECS as i64);
        }
        sleep(secs(590)).await;
        assert!(sim.leader.watermark() <= leapt_at.plus(590));
        sleep(secs(2 * Advance::EVERY_SECS)).await;
        let before = sim.leader.watermark();
        sleep(secs(3 * Advance::EVERY_SECS)).await;
        assert_eq!(sim.leader.watermark(), before.plus(3 * Advance::MAX_STEP_SECS));
    });
}

#[test]
fn with_one_voter_down_and_one_clock_wrong_restarted_nodes_take_and_count_uploads() {
    for error in [-400 * DAY_SECS as i64, -3600, -60, 60, 7300 * DAY_SECS as i64] {
        scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
            let task = sim.task(0);
            for cluster in [&sim.leader, &sim.helper] {
                cluster.host(NodeId(2), |host| host.clock_error_secs = error);
                cluster.crash(NodeId(3));
            }
            for id in [NodeId(1), NodeId(2)] {
                [&sim.leader, &sim.helper].into_iter().for_each(|cluster| cluster.restart(id));
                sleep(secs(5)).await;
                assert_eq!(sim.upload(id, &sim.reports(&task, sim.leader.time(), 1)).await, [Upload::Stored]);
            }
            sim.drain(&task).await;
            assert_eq!(sim.counts(&sim.leader, &task).await.aggregated, 2);
            sleep(secs(900)).await;
            assert!(sim.leader.watermark() <= sim.leader.time());
            sim.finish().await;
        });
    }
}

#[test]
fn a_node_that_is_paused_while_it_reads_the_clocks_does_not_fall_behind() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        // A voter that is down makes each reading last a second, so one of these pauses falls inside one.
        sim.leader.crash(NodeId(3));
        for _ in 0..12 {
            sim.leader.pause(NodeId(1), secs(600));
            sleep(secs(1)).await;
            tokio::time::advance(secs(600)).await;
            sleep(Duration::from_millis(200)).await;
            assert!(sim.leader.nodes()[0].now() >= Some(sim.leader.time().minus(2)));
            sleep(sim.env.millis(1000..6000)).await;
        }
    });
}

#[test]
fn a_paused_tasks_reports_are_dropped_once_their_ids_expire() {
    each_draft_with(short_lived, async |sim, task| {
        sim.leader.order(&PauseTask { task: task.key, is_paused: true }).await.unwrap();
        sleep(secs(10)).await;
        sim.store(task, sim.leader.time(), 2).await;
        sim.skip(secs(DAY_SECS + 3 * 3600)).await;
        sim.store(task, sim.leader.time(), 3).await;
        let counts = async || sim.counts(&sim.leader, task).await;
        until("the old reports are dropped", async || counts().await.pending == 3).await;
        assert_eq!(counts().await.rejected, [(Reason::ReportDropped, 2)].into());
    });
}

/// Each replica of the harness checks the entries.
#[test]
fn the_watermark_moves_in_an_entry_of_its_own_however_busy_control_is() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let steps = async || {
            let before = sim.leader.watermark();
            until("the watermark moves", async || sim.leader.watermark() != before).await;
        };
        steps().await;
        sleep(secs(Advance::EVERY_SECS - 2)).await;
        let (nodes, resume) = (sim.leader.nodes(), PauseTask { task: sim.task(0).key, is_paused: false });
        let busy = nodes
            .iter()
            .cycle()
            .take(40 * nodes.len())
            .map(async |node| while node.propose(state::GroupId::CONTROL, &resume).await.is_ok() {});
        tokio::select! {
            _ = futures::future::join_all(busy) => panic!("control has stopped answering"),
            () = steps() => assert!(sim.leader.sent::<state::Commands>() > 0),
        }
    });
}
