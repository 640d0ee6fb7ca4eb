//! Where DAP-21 differs from DAP-18.

use dap::{Draft, Interval, Reason, TaskInterval, TaskOptions, Time, job::Answer};
use tokio::time::sleep;

use crate::harness::*;

/// Each test report is dated after the interval, so the Helper drops it, which must not pass for a fault.
#[test]
fn late_reports_of_an_ended_interval_count_at_a_helper_of_other_software() {
    let options = |Time(now)| TaskOptions {
        task_interval: Some(TaskInterval {
            start: Time(now / 60 * 60 - 600),
            end: Time(now / 60 * 60 - 120),
        }),
        version_tag: Some("dap".into()),
        ..TaskOptions::default()
    };
    scenario(Setup::new([TaskSpec { options, ..TaskSpec::new(Draft::V21) }]), async |sim| {
        let task = &sim.task(0);
        let TaskInterval { start, end } = task.dap.options.task_interval.unwrap();
        let outside = [start.minus(1), end].map(|time| sim.reports(task, time, 1)).concat();
        assert_eq!(
            ForeignLeader::new(sim, task).aggregate(&outside).await.0,
            [Err(Reason::ReportDropped); 2]
        );
        sim.make_helper_foreign().await;
        sim.skip(secs(300)).await;
        sleep(secs(130)).await;
        sim.store(task, start, 3).await;
        assert_eq!(sim.collect(task, Interval::of(task.dap.bucket_of(start))).await.unwrap().count, 3);
    });
}

#[test]
fn a_job_for_an_unknown_verification_key_rejects_each_report_and_uses_up_none() {
    scenario(Setup::new([TaskSpec::new(Draft::V21)]), async |sim| {
        let task = &sim.task(0);
        let (leader, reports) = (ForeignLeader::new(sim, task), sim.reports(task, sim.past(task).0, 2));
        let request = leader.job(&reports).request.map(|body| [&[1], &body[1..]].concat().into());
        let reply = leader.send(&request).await;
        let rejected = Vec::from_iter(reports.iter().map(|report| (report.id, Answer::RejectOther(9))));
        assert_eq!(dap::job::decode_response(&task.dap, reply.body()), Ok(rejected));
        assert_eq!(leader.aggregate(&reports).await.0, [Ok(()); 2]);
    });
}
