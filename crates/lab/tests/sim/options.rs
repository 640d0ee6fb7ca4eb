//! Tasks as other software makes them: with a `task_interval`, a dialect, or a URL that names no draft.

use std::sync::Arc;

use dap::{Dialect, Draft, Media, Opaque, ProblemType, Reason, TaskId, TaskInterval, TaskOptions, Time};
use http::{Request, StatusCode};

use crate::harness::*;

/// It takes reports that are dated from about ten minutes ago to about two minutes ago.
fn janus_task() -> TaskSpec {
    let options = |Time(now)| TaskOptions {
        task_info: Some(Opaque(Vec::new())),
        task_interval: Some(TaskInterval {
            start: Time(now / 60 * 60 - 600),
            end: Time(now / 60 * 60 - 120),
        }),
        dialect: Some(Dialect::Janus09),
        ..TaskOptions::default()
    };
    TaskSpec { options, ..TaskSpec::new(Draft::V18) }
}

/// Reports that the history expects to be uploaded, though not by [`Sim::upload`].
fn to_send_by_hand(sim: &Sim, task: &Arc<TaskInfo>, time: Time, count: usize) -> Vec<Arc<Report>> {
    let reports = sim.reports(task, time, count);
    reports.iter().for_each(|report| sim.history.record.lock().fate(report).open_uploads += 1);
    reports
}

#[test]
fn each_role_refuses_what_is_outside_a_task_interval_and_counts_late_reports_within_it() {
    scenario(Setup::new([janus_task()]), async |sim| {
        let task = &sim.task(0);
        let TaskInterval { start, end } = task.dap.options.task_interval.unwrap();
        let outside = [start.minus(1), end].map(|time| sim.reports(task, time, 1)).concat();
        let reasons = [Reason::TaskNotStarted, Reason::TaskExpired];
        let reply = sim.leader.serve(sim.leader.any_id(), task.upload_request(&outside)).await.unwrap();
        let refused = dap::upload::decode_failures(Draft::V18, reply.body()).unwrap();
        assert_eq!(Vec::from_iter(refused.into_iter().map(|(_, reason)| reason)), reasons);
        assert_eq!(ForeignLeader::new(sim, task).aggregate(&outside).await.0, reasons.map(Err));
        for time in [start, end.minus(1)] {
            sim.store(task, time, 3).await;
            assert_eq!(
                sim.collect(task, dap::Interval::of(task.dap.bucket_of(time))).await.unwrap().count,
                3
            );
        }
    });
}

#[test]
fn an_upload_of_over_4_mib_counts_whole_in_janus_s_dialect_unless_its_end_is_malformed() {
    scenario(Setup::new([janus_task()]), async |sim| {
        let task = &sim.task(0);
        let (time, batch) = sim.past(task);
        let request = task.upload_request(&to_send_by_hand(sim, task, time, 3500));
        assert!(request.body().len() > 4 << 20);
        let send = async |request| sim.leader.serve(sim.leader.any_id(), request).await.unwrap().status();
        assert_eq!(
            send(request.clone().map(|body| body.slice(..body.len() - 1))).await,
            StatusCode::BAD_REQUEST
        );
        assert_eq!(
            send(request.clone().map(|body| body.repeat(4).into())).await,
            StatusCode::PAYLOAD_TOO_LARGE
        );
        assert_eq!(sim.counts(&sim.leader, task).await.stored, 0);
        assert_eq!(send(request).await, StatusCode::OK);
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3500);
    });
}

#[test]
fn a_finished_job_that_janus_fails_to_answer_again_is_polled() {
    scenario(Setup::new([janus_task()]), async |sim| {
        let task = &sim.task(0);
        let start = task.dap.options.task_interval.unwrap().start;
        sim.make_helper_foreign().await;
        sim.wire.script(|sent| if sent.reports.is_empty() { Act::Pass } else { Act::FailAsJanus });
        sim.store(task, start, 3).await;
        let batch = dap::Interval::of(task.dap.bucket_of(start));
        let collected = tokio::time::timeout(secs(300), sim.collect(task, batch)).await;
        assert_eq!(collected.expect("the job waits for ever").unwrap().count, 3);
    });
}

#[test]
fn a_job_s_location_names_its_step() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = &sim.task(0);
        let leader = ForeignLeader::new(sim, task);
        let reply = leader.send(&leader.job(&sim.reports(task, sim.past(task).0, 1)).request).await;
        assert!(reply.headers()["location"].to_str().unwrap().ends_with("?step=0"), "{reply:?}");
    });
}

#[test]
fn a_url_that_names_no_draft_is_served_under_its_task_s() {
    each_draft(async |sim, task| {
        let send = async |request| sim.leader.serve(sim.leader.any_id(), request).await.unwrap();
        let get = |resource| Request::get(format!("/{resource}")).body(Default::default()).unwrap();
        let keys = send(get(task.dap.hpke_config_resource())).await;
        assert_eq!(keys.headers()["content-type"], Media::HpkeConfigList.name(task.dap.draft));
        let unknown = send(get(format!("hpke_config?task_id={}", TaskId([1; 32])))).await;
        assert!(problem(&unknown).is(ProblemType::UnrecognizedTask));

        let (time, batch) = sim.past(task);
        for report in to_send_by_hand(sim, task, time, 2) {
            let mut request = task.upload_request(&[report]);
            *request.uri_mut() = format!("/tasks/{}/reports", task.dap.id).parse().unwrap();
            assert_eq!(send(request).await.status(), StatusCode::OK);
        }
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 2);
    });
}
