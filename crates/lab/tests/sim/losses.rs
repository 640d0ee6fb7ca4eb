//! Nothing is lost unseen: the ledger counts refused uploads, and alarms tell of losses and lasting failures.

use std::{collections::BTreeMap, sync::Arc};

use aggregator::AlarmKind;
use bytes::Bytes;
use crypto::Forgery;
use dap::{Draft, Time};
use state::{
    NodeId,
    control::{ReadMetadata, TaskSettings},
    lane::Store,
    refusals::CountRefusals,
};
use tokio::time::sleep;

use crate::harness::*;

fn counts<const N: usize>(expected: [(&str, u64); N]) -> BTreeMap<String, u64> {
    expected.into_iter().map(|(reason, count)| (reason.into(), count)).collect()
}

/// The details of a cluster's alarms of one kind, as one text.
fn details(cluster: &Cluster, kind: AlarmKind) -> String {
    let alarms = cluster.nodes().into_iter().flat_map(|node| node.alarms());
    alarms.filter(|alarm| alarm.kind == kind).map(|alarm| alarm.detail).collect()
}

/// Collects a batch, and returns a time in it.
async fn collected_time(sim: &Sim, task: &Arc<TaskInfo>) -> Time {
    let (time, batch) = sim.past(task);
    sim.store(task, time, 2).await;
    sim.collect(task, batch).await.unwrap();
    time
}

#[test]
fn late_uploads_are_in_their_buckets_row_within_ten_seconds_and_outlast_a_restart() {
    each_draft(async |sim, task| {
        let time = collected_time(sim, task).await;
        for (id, count) in [(1, 30), (2, 7)] {
            sim.upload(NodeId(id), &sim.reports(task, time, count)).await;
        }
        sleep(secs(10)).await;
        sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
        let rows = sim.ledger(&sim.leader, task).await;
        assert_eq!((rows.len(), rows[0].counts.stored), (1, 2));
        assert_eq!(rows[0].refused, counts([("batch_collected", 37)]));
        sim.finish().await;
    });
}

#[test]
fn a_refusal_that_a_client_has_seen_outlasts_a_crash_just_after_it() {
    each_draft(async |sim, task| {
        let time = collected_time(sim, task).await;
        for id in sim.leader.ids() {
            sim.upload(id, &sim.reports(task, time, 5)).await;
            sim.leader.restart(id);
            sleep(secs(5)).await;
        }
        assert_eq!(sim.refused(task).await, counts([("batch_collected", 15)]));
    });
}

#[test]
fn uploads_for_an_unknown_task_are_counted_and_raise_an_alarm_while_they_last() {
    each_draft(async |sim, task| {
        let mut upload = task.upload_request(&sim.reports(task, sim.leader.time(), 1));
        let url =
            upload.uri().to_string().replace(&task.dap.id.to_string(), &dap::TaskId([1; 32]).to_string());
        *upload.uri_mut() = url.parse().unwrap();
        for _ in 0..30 {
            sim.leader.serve(NodeId(1), upload.clone()).await.unwrap();
        }
        sleep(secs(2)).await;
        assert_eq!(sim.leader.nodes()[0].metrics.reports_refused.get(), 30);
        assert!(details(&sim.leader, AlarmKind::UploadsRefused).contains("task IDs"));
        sleep(secs(65)).await;
        assert!(!sim.leader.has_alarm(AlarmKind::UploadsRefused));
    });
}

#[test]
fn counts_whose_write_gets_no_answer_are_sent_again_and_added_once() {
    for leg in [Leg::Request, Leg::Reply] {
        each_draft(async |sim, task| {
            let time = collected_time(sim, task).await;
            let unanswered = sim.leader.hold::<CountRefusals>(leg, None);
            for _ in 0..5 {
                sim.upload(NodeId(1), &sim.reports(task, time, 3)).await;
                sleep(secs(7)).await;
            }
            assert!(details(&sim.leader, AlarmKind::WorkStalled).contains("refused uploads"));
            drop(unanswered);
            sim.finish().await;
            assert!(sim.leader.committed::<CountRefusals>().len() > 5);
            assert_eq!(sim.refused(task).await, counts([("batch_collected", 15)]));
            assert!(!sim.leader.has_alarm(AlarmKind::WorkStalled));
        });
    }
}

#[test]
fn wild_timestamps_open_no_rows_and_nearly_sound_ones_have_their_own() {
    each_draft(async |sim, task| {
        let now = sim.leader.time();
        let near = [now.minus(TaskSettings::DEFAULT_MAX_REPORT_AGE_SECS + 600), now.plus(600)];
        let wild = (1..=40).flat_map(|step| [now.minus(step * 10 * DAY_SECS), now.plus(step * DAY_SECS)]);
        let reports = Vec::from_iter(wild.chain(near).flat_map(|time| sim.reports(task, time, 1)));
        sim.upload(NodeId(1), &reports).await;
        sleep(secs(10)).await;
        let rows = sim.ledger(&sim.leader, task).await;
        let rows = Vec::from_iter(rows.into_iter().map(|row| (task.dap.bucket_of(row.start), row.refused)));
        let expected = [
            (near[0], counts([("report_dropped", 1)])),
            (now, counts([("report_dropped", 40), ("report_too_early", 40)])),
            (near[1], counts([("report_too_early", 1)])),
        ];
        assert_eq!(rows, expected.map(|(time, refused)| (task.dap.bucket_of(time), refused)));
        sim.finish().await;
    });
}

#[test]
fn an_upload_that_is_refused_unread_counts_once_by_its_status() {
    each_draft(async |sim, task| {
        let sound = task.upload_request(&sim.reports(task, sim.leader.time(), 1));
        let [mut wrong_type, mut wrong_draft, mut no_upload] = [(); 3].map(|()| sound.clone());
        wrong_type.headers_mut().remove("content-type");
        let other = DRAFTS.into_iter().find(|&draft| draft != task.dap.draft).unwrap();
        let url = sound.uri().to_string().replace(task.dap.draft.path(), other.path());
        *wrong_draft.uri_mut() = url.parse().unwrap();
        *no_upload.method_mut() = http::Method::GET;
        let cut = sound.clone().map(|body| body.slice(..40));
        let huge = sound.map(|_| Bytes::from(vec![0; 5 << 20]));
        for request in [wrong_type, wrong_draft, no_upload, cut, huge] {
            assert!(sim.leader.serve(NodeId(1), request).await.unwrap().status().is_client_error());
        }
        sleep(secs(10)).await;
        let expected = counts([("invalid_message", 1), ("too_large", 1), ("wrong_protocol", 2)]);
        assert_eq!(sim.refused(task).await, expected);
        assert_eq!(sim.leader.nodes()[0].metrics.reports_refused.get(), 4);
    });
}

#[test]
fn uploads_that_get_503_are_counted_and_raise_an_alarm_while_they_do() {
    each_draft(async |sim, task| {
        let (time, _) = sim.past(task);
        let entries = sim.leader.hold::<Store>(Leg::Request, None);
        let uploads = (0..6).map(async |_| sim.upload(NodeId(1), &sim.reports(task, time, 2)).await);
        assert_eq!(futures::future::join_all(uploads).await.concat(), [Upload::Unknown; 12]);
        drop(entries);
        sleep(secs(3)).await;
        assert!(details(&sim.leader, AlarmKind::RequestsDeferred).contains("a group does not answer"));
        assert!(!sim.leader.has_alarm(AlarmKind::UploadsRefused));
        assert_eq!(sim.ledger(&sim.leader, task).await[0].refused, counts([("unavailable", 12)]));
        sleep(secs(10)).await;
        assert!(!sim.leader.has_alarm(AlarmKind::RequestsDeferred));
        sim.finish().await;
    });
}

#[test]
fn an_alarm_lasts_while_most_uploads_of_a_task_are_refused() {
    each_draft(async |sim, task| {
        let time = collected_time(sim, task).await;
        for (sound, late, is_raised) in [(30, 20, false), (20, 30, true), (30, 20, false)] {
            sleep(secs(12)).await;
            let reports =
                [sim.reports(task, sim.leader.time(), sound), sim.reports(task, time, late)].concat();
            sim.upload(NodeId(1), &reports).await;
            sleep(secs(2)).await;
            let detail = details(&sim.leader, AlarmKind::UploadsRefused);
            assert_eq!(detail.contains("mostly as batch_collected"), is_raised, "{detail}");
        }
        sim.finish().await;
    });
}

#[test]
fn both_operators_hear_of_a_quiet_task_whose_reports_are_rejected_until_sound_ones_come() {
    each_draft(async |sim, task| {
        for _ in 0..30 {
            sim.deliver(&[sim.forged(task, sim.leader.time(), Forgery::BrokenProof)]).await;
            sleep(secs(60)).await;
        }
        for cluster in [&sim.leader, &sim.helper] {
            let detail = details(cluster, AlarmKind::ReportsRejected);
            assert!(detail.contains("mostly as vdaf_verify_error: check"), "{}: {detail}", cluster.role);
        }
        let is_over = |cluster: &Cluster| !cluster.has_alarm(AlarmKind::ReportsRejected);
        let start = tokio::time::Instant::now();
        while !is_over(&sim.leader) || !is_over(&sim.helper) {
            assert!(start.elapsed() < secs(120), "the alarm outlasts its cause");
            sim.store(task, sim.leader.time(), 10).await;
            sleep(secs(2)).await;
        }
        sim.finish().await;
    });
}

#[test]
fn control_that_cannot_be_read_raises_an_alarm_once_that_has_lasted() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let reads = sim.leader.hold_from::<ReadMetadata>(Leg::Request, NodeId(2));
        sleep(secs(9)).await;
        assert!(!sim.leader.has_alarm(AlarmKind::ControlUnreadable));
        sleep(secs(20)).await;
        assert!(details(&sim.leader, AlarmKind::ControlUnreadable).contains("unable to read control"));
        drop(reads);
        sleep(secs(7)).await;
        assert!(!sim.leader.has_alarm(AlarmKind::ControlUnreadable));
    });
}

#[test]
fn the_ledger_calls_no_bucket_collected_beside_counts_from_before_that() {
    each_draft(async |sim, task| {
        let ((time, interval), node) = (sim.past(task), sim.leader.any_node().unwrap());
        sim.store(task, time, 1).await;
        sim.drain(task).await;
        let late = sim.leader.hold_next::<state::refusals::ReadRefusals>(Leg::Reply);
        let (rows, batch) = tokio::join!(node.ledger(task.key), async {
            late.caught().await;
            sim.store(task, time, task.dap.min_batch_size as usize).await;
            let batch = sim.collect(task, interval).await.unwrap();
            node.refresh().await.unwrap();
            drop(late);
            batch
        });
        let row = &rows.unwrap()[0];
        assert!(
            row.state != state::BucketState::Collected || row.counts.aggregated == batch.count,
            "{row:?}"
        );
    });
}

#[test]
fn the_metric_of_aggregated_reports_includes_a_job_whose_commit_went_unheard() {
    each_draft(async |sim, task| {
        let _unheard = sim.leader.hold::<state::lane::FinishJob>(Leg::BrokenReply, None);
        let _nor_there = sim.helper.hold_next::<state::shard::Commit>(Leg::BrokenReply);
        sim.store(task, sim.past(task).0, 4).await;
        sim.drain(task).await;
        sleep(secs(30)).await;
        for cluster in [&sim.leader, &sim.helper] {
            let counted: u64 = cluster.nodes().iter().map(|node| node.reports_aggregated()).sum();
            assert!(counted >= 4, "the metric misses a job");
        }
    });
}
