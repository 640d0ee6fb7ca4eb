//! Reports that the Helper calls too early. The history checks that no other verdict puts a report in a second job.

use aggregator::AlarmKind;
use dap::{Draft, Reason};
use state::{Format, lane::FinishJob};
use tokio::time::sleep;

use crate::harness::*;

/// Sets the Helper's clocks, and waits until its nodes have read them.
async fn set_helpers_clocks(sim: &Sim, error_secs: i64) {
    sim.set_clocks(&sim.helper, error_secs);
    let has_read = |node: &std::sync::Arc<aggregator::Node>| {
        node.now().is_some_and(|now| now.0.abs_diff(sim.helper.time().0) <= 2)
    };
    until("the Helper's time follows its clocks", async || sim.helper.nodes().iter().all(has_read)).await;
}

fn retries(sim: &Sim) -> usize {
    sim.leader
        .committed::<FinishJob>()
        .iter()
        .filter(|(outcome, applied)| *applied && outcome.retry.is_some())
        .count()
}

#[test]
fn no_report_is_lost_while_the_helpers_clock_is_behind_and_an_alarm_says_so() {
    // A job of one report cannot differ from the last by its order or its members. The Helper may run either format.
    for (count, helpers_format) in [(1, Format::V2), (5, Format::V1)] {
        for draft in Draft::ALL {
            scenario(Setup { format: Format::V1, ..Setup::new([TaskSpec::new(draft)]) }, async |sim| {
                let task = sim.task(0);
                sim.leader.raise_format().await;
                if helpers_format == Format::V2 {
                    sim.helper.raise_format().await;
                }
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
    for draft in Draft::ALL {
        scenario(Setup { clock_error_secs: [0, -600], ..Setup::new([TaskSpec::new(draft)]) }, async |sim| {
            let (task, now) = (sim.task(0), sim.leader.time());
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
fn retries_end_when_the_ids_expire() {
    for draft in Draft::ALL {
        let mut task = TaskSpec::new(draft);
        short_lived(&mut task);
        scenario(Setup { clock_error_secs: [0, -30 * DAY_SECS as i64], ..Setup::new([task]) }, async |sim| {
            let task = sim.task(0);
            sim.store(&task, sim.leader.time(), 2).await;
            sim.skip(secs(DAY_SECS)).await;
            assert_eq!(sim.counts(&sim.leader, &task).await.pending, 2);
            sim.skip(secs(2 * 3600)).await;
            sim.drain(&task).await;
            assert_eq!(sim.counts(&sim.leader, &task).await.rejected, [(Reason::ReportTooEarly, 2)].into());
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
