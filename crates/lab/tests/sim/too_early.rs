//! Reports that the Helper calls too early. The history checks that no other verdict puts a report in a second job.

use aggregator::AlarmKind;
use dap::{Draft, Reason};
use state::{
    Format, NodeId,
    lane::{CreateJob, FinishJob},
    shard::{Claims, Commit},
};
use tokio::time::sleep;

use crate::harness::*;

/// Sets the Helper's clocks, and waits until its nodes have read them.
pub async fn set_helpers_clocks(sim: &Sim, error_secs: i64) {
    sim.set_clocks(&sim.helper, error_secs);
    let has_read = |node: &std::sync::Arc<aggregator::Node>| {
        node.now().is_some_and(|now| now.0.abs_diff(sim.helper.time().0) <= 2)
    };
    until("the Helper's time follows its clocks", async || sim.helper.nodes().iter().all(has_read)).await;
}

pub fn retries(sim: &Sim) -> usize {
    sim.leader
        .committed::<FinishJob>()
        .iter()
        .filter(|(outcome, applied)| *applied && outcome.retry.is_some())
        .count()
}

/// Has the Helper look at a report's proof before its date. Tests then show nothing of its clock, so real reports are called
/// too early.
pub async fn hide_clock(sim: &Sim) {
    sim.wire.proxy(
        |sent| if is_test(&sent.request) { Act::RejectAs(Reason::VdafVerifyError) } else { Act::Pass },
    );
    sim.link_anew().await;
}

#[test]
fn a_report_waits_while_a_test_of_its_date_is_too_early_and_older_ones_go_ahead() {
    for is_foreign in [false, true] {
        for draft in DRAFTS {
            scenario(
                Setup { clock_error_secs: [0, -600], ..Setup::new([TaskSpec::new(draft)]) },
                async |sim| {
                    if is_foreign {
                        sim.make_helper_foreign().await;
                    }
                    let (task, now) = (sim.task(0), sim.leader.time());
                    sim.deliver(
                        &[sim.reports(&task, now, 2), sim.reports(&task, now.minus(900), 3)].concat(),
                    )
                    .await;
                    sleep(secs(20)).await;
                    let counts = sim.counts(&sim.leader, &task).await;
                    assert_eq!((counts.aggregated, counts.pending), (3, 2));
                    assert!(sim.leader.has_alarm(AlarmKind::ReportsRetried));
                    sim.drain(&task).await;
                    assert_eq!((sim.counts(&sim.leader, &task).await.aggregated, retries(sim)), (5, 0));
                    until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::ReportsRetried)).await;
                },
            );
        }
    }
}

#[test]
fn a_foreign_helper_whose_clock_falls_behind_is_tested_again_before_the_next_job() {
    each_draft(async |sim, task| {
        sim.make_helper_foreign().await;
        let now = sim.leader.time();
        sim.upload(NodeId(1), &sim.reports(task, now, 2)).await;
        sim.drain(task).await;
        set_helpers_clocks(sim, -600).await;
        sim.upload(NodeId(1), &sim.reports(task, now, 2)).await;
        sim.drain(task).await;
        assert_eq!((sim.counts(&sim.leader, task).await.aggregated, retries(sim)), (4, 0));
    });
}

#[test]
fn a_wrong_time_in_a_foreign_helpers_headers_holds_nothing_back() {
    scenario(Setup { clock_error_secs: [0, -200], ..Setup::new([TaskSpec::new(Draft::V09)]) }, async |sim| {
        sim.make_helper_foreign().await;
        let task = sim.task(0);
        sim.store(&task, sim.leader.time(), 2).await;
        sleep(secs(4)).await;
        assert!(sim.leader.has_alarm(AlarmKind::HelperClock));
        assert_eq!(sim.counts(&sim.leader, &task).await.aggregated, 2);
    });
}

#[test]
fn neither_side_stores_a_job_while_the_helpers_clock_is_twenty_minutes_behind() {
    each_draft(async |sim, task| {
        let upload = async || sim.upload(NodeId(1), &sim.reports(task, sim.leader.time(), 2)).await;
        let entries = || {
            let on_leader =
                [sim.leader.committed::<CreateJob>().len(), sim.leader.committed::<FinishJob>().len()];
            (on_leader, sim.leader.committed::<Claims>().len(), sim.helper.committed::<Commit>().len())
        };
        upload().await;
        sim.drain(task).await;
        // The last test still stands, so one job meets the wrong clock.
        set_helpers_clocks(sim, -1200).await;
        upload().await;
        until("it has a successor", async || retries(sim) == 1).await;
        let before = entries();
        for _ in 0..10 {
            upload().await;
            sleep(secs(30)).await;
        }
        assert_eq!(entries(), before);
        set_helpers_clocks(sim, 0).await;
        sim.finish().await;
        assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 24);
    });
}

#[test]
fn no_report_is_lost_while_the_helpers_clock_is_behind_and_an_alarm_says_so() {
    // A job of one report cannot differ from the last by its order or its members. The Helper may run either format.
    for (count, helpers_format) in [(1, Format::LATEST), (5, Format::PREVIOUS)] {
        for draft in DRAFTS {
            scenario(Setup { format: Format::PREVIOUS, ..Setup::new([TaskSpec::new(draft)]) }, async |sim| {
                let task = sim.task(0);
                sim.leader.raise_format().await;
                if helpers_format == Format::LATEST {
                    sim.helper.raise_format().await;
                }
                hide_clock(sim).await;
                set_helpers_clocks(sim, -3600).await;
                sleep(secs(5)).await;
                sim.store(&task, sim.leader.time(), count).await;
                until("they were retried several times", async || retries(sim) >= 6).await;
                assert!(sim.leader.has_alarm(AlarmKind::ReportsRetried));
                assert_eq!(sim.counts(&sim.leader, &task).await.pending, count as u64);
                set_helpers_clocks(sim, 0).await;
                sim.finish().await;
                for cluster in [&sim.leader, &sim.helper] {
                    let counts = sim.counts(cluster, &task).await;
                    assert_eq!([counts.stored, counts.aggregated], [count as u64; 2]);
                }
                assert!(!sim.leader.has_alarm(AlarmKind::ReportsRetried));
            });
        }
    }
}

#[test]
fn the_other_reports_of_a_job_settle_at_once_and_the_retried_ones_keep_their_claims() {
    for draft in DRAFTS {
        scenario(Setup { clock_error_secs: [0, -600], ..Setup::new([TaskSpec::new(draft)]) }, async |sim| {
            let (task, now) = (sim.task(0), sim.leader.time());
            hide_clock(sim).await;
            let early = sim.reports(&task, now, 2);
            sim.deliver(&[sim.reports(&task, now.minus(900), 3), early.clone()].concat()).await;
            sleep(secs(10)).await;
            sim.deliver(&early).await;
            sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
            sleep(secs(20)).await;
            let counts = sim.counts(&sim.leader, &task).await;
            assert_eq!((counts.aggregated, counts.duplicate, counts.pending), (3, 2, 2));
            sim.finish().await;
            assert_eq!(sim.counts(&sim.leader, &task).await.aggregated, 5);
        });
    }
}

#[test]
fn retries_and_waits_end_when_the_ids_expire() {
    let cases = [(true, Reason::ReportTooEarly), (false, Reason::ReportDropped)];
    for (draft, (is_sent, reason)) in DRAFTS.into_iter().flat_map(|draft| cases.map(|case| (draft, case))) {
        let mut task = TaskSpec::new(draft);
        short_lived(&mut task);
        scenario(Setup { clock_error_secs: [0, -30 * DAY_SECS as i64], ..Setup::new([task]) }, async |sim| {
            let task = sim.task(0);
            if is_sent {
                hide_clock(sim).await;
            }
            sim.store(&task, sim.leader.time(), 2).await;
            sim.skip(secs(DAY_SECS)).await;
            assert_eq!(sim.counts(&sim.leader, &task).await.pending, 2);
            sim.skip(secs(2 * 3600)).await;
            sim.drain(&task).await;
            assert_eq!(sim.counts(&sim.leader, &task).await.rejected, [(reason, 2)].into());
        });
    }
}

#[test]
fn a_job_keeps_its_verdict_until_the_bucket_of_its_early_report_expires() {
    each_draft_with(short_lived, async |sim, task| {
        let (leader, now) = (ForeignLeader::new(sim, task), sim.helper.time());
        let job = leader.job(&sim.reports(task, now.plus(3600), 1));
        assert_eq!(leader.verdicts(&job).await, [Err(Reason::ReportTooEarly)]);
        // The buckets that had begun when the job came have expired by then, and the report's has not.
        sim.skip(secs(task.settings.expire_after_secs + 1800)).await;
        assert_eq!(leader.verdicts(&job).await, [Err(Reason::ReportTooEarly)]);
    });
}

/// A limit: only the Helper knows its time when a job arrives, and a report cannot be sent under another ID.
#[test]
fn a_report_that_a_foreign_helper_calls_too_early_and_then_a_replay_is_in_the_ledger_as_too_early() {
    each_draft(async |sim, task| {
        sim.make_helper_foreign().await;
        let creation = sim.leader.hold_next::<CreateJob>(Leg::Reply);
        sim.upload(NodeId(1), &sim.reports(task, sim.leader.time(), 2)).await;
        creation.caught().await;
        set_helpers_clocks(sim, -600).await;
        drop(creation);
        until("they are called too early", async || retries(sim) == 1).await;
        _ = sim.wire.always(|| Act::RejectAs(Reason::ReportReplayed));
        set_helpers_clocks(sim, 0).await;
        sim.drain(task).await;
        assert_eq!(sim.counts(&sim.leader, task).await.rejected, [(Reason::ReportTooEarly, 2)].into());
    });
}
