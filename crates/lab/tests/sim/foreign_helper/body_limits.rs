//! A Helper, or a proxy before it, that takes only so much in one request.

use std::{sync::Arc, time::Duration};

use aggregator::AlarmKind;
use dap::{Ciphertext, Draft, Problem, Reason, Time, Vdaf};
use state::{
    Format, NodeId,
    lane::{CreateJob, SplitJob},
};
use tokio::time::sleep;

use crate::harness::*;

/// As one job, these make a request of about 130 KB.
const BACKLOG: usize = 300;

fn too_large() -> Act {
    Act::Refuse(Problem::plain(413, "too large"))
}

fn limit_bodies(sim: &Sim, bytes: usize, act: fn() -> Act) {
    sim.wire.proxy(move |sent| if sent.request.body().len() > bytes { act() } else { Act::Pass });
}

async fn drains_by_itself(sim: &Arc<Sim>, task: &Arc<TaskInfo>, impose_limit: impl FnOnce()) {
    let (time, batch) = sim.past(task);
    // The Helper has taken large jobs before it goes away.
    sim.upload(NodeId(1), &sim.reports(task, time, BACKLOG)).await;
    sim.drain(task).await;
    assert!(sim.leader.committed::<SplitJob>().is_empty());
    sim.wire.proxy(|_| Act::Unreachable);
    sim.upload(NodeId(1), &sim.reports(task, time, BACKLOG)).await;
    sleep(secs(30)).await;
    impose_limit();
    assert_eq!(sim.collect(task, batch).await.unwrap().count, 2 * BACKLOG as u64);
    sim.finish().await;
}

#[test]
fn a_backlog_drains_however_a_proxy_turns_large_bodies_away() {
    let acts: [fn() -> Act; 4] =
        [too_large, || Act::Close, || Act::Lose, || Act::Refuse(Problem::plain(502, "bad gateway"))];
    for act in acts {
        each_draft(async |sim, task| drains_by_itself(sim, task, || limit_bodies(sim, 40_000, act)).await);
    }
}

#[test]
fn a_backlog_drains_through_a_tiny_limit_before_the_format_is_raised_too() {
    for format in [Format::PREVIOUS, Format::LATEST] {
        scenario(Setup { format, ..Setup::new([TaskSpec::new(Draft::V18)]) }, async |sim| {
            drains_by_itself(sim, &sim.task(0), || limit_bodies(sim, 4000, too_large)).await;
        });
    }
}

#[test]
fn a_job_that_is_too_large_drains_although_its_driver_stopped_as_it_was_fixed() {
    for format in [Format::PREVIOUS, Format::LATEST] {
        scenario(Setup { format, ..Setup::new([TaskSpec::new(Draft::V18)]) }, async |sim| {
            let task = sim.task(0);
            let (time, batch) = sim.past(&task);
            limit_bodies(sim, 40_000, too_large);
            let fix = sim.leader.hold_next::<CreateJob>(Leg::Reply);
            sim.upload(NodeId(1), &sim.reports(&task, time, BACKLOG)).await;
            fix.caught().await;
            sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, BACKLOG as u64);
        });
    }
}

#[test]
fn a_backlog_drains_to_a_helper_that_limits_the_reports_in_a_job() {
    each_draft(async |sim, task| {
        let limit = || sim.wire.proxy(|sent| if sent.reports.len() > 50 { too_large() } else { Act::Pass });
        drains_by_itself(sim, task, limit).await;
    });
}

#[test]
fn jobs_are_made_to_fit_a_limit_that_is_known() {
    let mut setup = Setup::new([TaskSpec::new(Draft::V18)]);
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (8192, 192);
    scenario(setup, async |sim| {
        let task = sim.task(0);
        let time = sim.past(&task).0;
        limit_bodies(sim, 1 << 20, too_large);
        let mut splits = Vec::new();
        // The limit is tried again ever more seldom. Rounds count from when the window has let jobs grow to it.
        for _ in 0..24 {
            for _ in 0..6 {
                sim.upload(NodeId(1), &sim.reports(&task, time, 500)).await;
            }
            sim.drain(&task).await;
            splits.extend(Some(sim.leader.committed::<SplitJob>().len()).filter(|&count| count > 0));
            if splits.len() == 12 {
                break;
            }
        }
        let unsplit = splits.windows(2).filter(|pair| pair[0] == pair[1]).count();
        assert!(splits.len() == 12 && unsplit >= 3, "{splits:?}");
    });
}

#[test]
fn jobs_grow_again_once_a_limit_is_lifted() {
    each_draft(async |sim, task| {
        drains_by_itself(sim, task, || limit_bodies(sim, 40_000, too_large)).await;
        sleep(secs(600)).await;
        let halved = sim.leader.committed::<SplitJob>().len();
        sim.upload(NodeId(1), &sim.reports(task, sim.leader.time(), BACKLOG)).await;
        sim.drain(task).await;
        assert_eq!(sim.leader.committed::<SplitJob>().len(), halved);
    });
}

/// Has the Helper count a large job whose reply is lost.
async fn put_a_large_job_in_doubt(sim: &Arc<Sim>, task: &Arc<TaskInfo>, time: Time) {
    // A task that has counted nothing would send only a few.
    sim.store(task, time.minus(task.dap.time_precision_secs), 1).await;
    sim.drain(task).await;
    let sends = sim.wire.always(|| Act::LoseReply);
    sim.upload(NodeId(1), &sim.reports(task, time, BACKLOG)).await;
    until("the job is sent", async || sends() > 0).await;
}

#[test]
fn resets_that_padded_tests_do_not_share_are_no_size_limit() {
    for is_foreign in [false, true] {
        each_draft(async |sim, task| {
            if is_foreign {
                sim.make_helper_foreign().await;
            }
            let (time, batch) = sim.past(task);
            put_a_large_job_in_doubt(sim, task, time).await;
            // The Helper's machines keep losing power, and now and then a request gets through.
            let mut tests = 0;
            sim.wire.proxy(move |sent| {
                tests += u32::from(is_test(&sent.request));
                if is_test(&sent.request) && tests % 7 < 2 { Act::Pass } else { Act::Close }
            });
            for _ in 0..3000 {
                assert!(!sim.advises_settling());
                sleep(Duration::from_millis(100)).await;
            }
            assert!(sim.leader.has_alarm(AlarmKind::HelperUnavailable));
            sim.heal();
            assert_eq!(sim.collect(task, batch).await.unwrap().count, BACKLOG as u64);
        });
    }
}

#[test]
fn a_job_in_doubt_that_a_proxy_always_cuts_off_is_called_too_large() {
    super::each_foreign_draft(
        |_| {},
        async |sim, task| {
            let (time, batch) = sim.past(task);
            put_a_large_job_in_doubt(sim, task, time).await;
            limit_bodies(sim, 40_000, || Act::Close);
            until("the operator is told", async || sim.leader.has_alarm(AlarmKind::JobRefused)).await;
            // Under DAP-09 a fence shows that the job has arrived, so settling it would be wrong.
            assert_eq!(sim.advises_settling(), task.dap.draft == Draft::V18);
            assert!(sim.leader.committed::<SplitJob>().is_empty());
            sim.heal();
            assert_eq!(sim.collect(task, batch).await.unwrap().count, BACKLOG as u64);
        },
    );
}

#[test]
fn an_outage_that_begins_while_larger_jobs_are_tested_splits_none() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.upload(NodeId(1), &sim.reports(task, time, 1)).await;
        sim.drain(task).await;
        sim.wire.proxy(|_| Act::Close);
        sim.upload(NodeId(1), &sim.reports(task, time, BACKLOG)).await;
        sleep(secs(120)).await;
        sim.heal();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 1 + BACKLOG as u64);
        assert!(sim.leader.committed::<SplitJob>().is_empty());
    });
}

#[test]
fn a_limit_that_no_report_fits_splits_and_rejects_nothing() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.upload(NodeId(1), &sim.reports(task, time, 1)).await;
        sim.drain(task).await;
        limit_bodies(sim, 100, too_large);
        sim.upload(NodeId(1), &sim.reports(task, time, 8)).await;
        sleep(secs(120)).await;
        assert!(sim.leader.has_alarm(AlarmKind::JobRefused) && sim.leader.committed::<SplitJob>().is_empty());
        sim.heal();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 9);
    });
}

#[test]
fn a_padded_report_that_can_never_pass_does_not_block_its_batch() {
    each_draft_with(
        |task| task.vdaf = &Vdaf::Count,
        async |sim, task| {
            let (time, _) = sim.past(task);
            limit_bodies(sim, 800, too_large);
            let sound = task.report(dap::ReportId([1; 16]), time, None);
            let report = dap::Report::decode_all(&task.dap, &sound.bytes).unwrap()[0];
            let shares = [report.leader_share, Ciphertext { payload: &[0; 900], ..report.helper_share }];
            let mut bytes = Vec::new();
            dap::Report::encode(report.metadata.bytes, report.public_share, shares, &mut bytes);
            let padded = Arc::new(Report { bytes: bytes.into(), ..sound });
            sim.history.report_made(&padded);
            sim.upload(NodeId(1), &[padded]).await;
            until("it is refused", async || sim.leader.has_alarm(AlarmKind::JobRefused)).await;
            sim.store(task, time, 2).await;
            sim.drain(task).await;
            let counts = sim.counts(&sim.leader, task).await;
            assert_eq!((counts.aggregated, counts.rejected), (2, [(Reason::ReportDropped, 1)].into()));
        },
    );
}
