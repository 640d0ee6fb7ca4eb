//! What follows `recover` on lanes or shards, above all for batches that the Leader selects.

use std::sync::Arc;

use aggregator::AlarmKind;
use dap::{BatchId, Draft, JobId, Obstacle, Reason, selected::key_of};
use state::{
    GroupId, GroupKind,
    control::{AcceptRestore, NoteRecoveries},
    lane::{CreateJob, WaiveProof},
};
use tokio::time::sleep;

use crate::{
    harness::*,
    late::upload_to_one_lane,
    selected::{count, obstacle_of, of_five, share_request},
};

/// How far each group of this kind has come.
pub fn lengths(cluster: &Cluster, kind: GroupKind) -> Vec<(GroupId, usize)> {
    let groups = cluster.group_ids().into_iter().filter(|id| id.kind() == kind);
    groups.map(|id| (id, cluster.group(id, |group| group.length()))).collect()
}

pub async fn recover(cluster: &Arc<Cluster>, kept: &[(GroupId, usize)]) {
    cluster.destroy();
    kept.iter().for_each(|&(id, kept)| cluster.group(id, |group| group.recover(&cluster.env, kept)));
    cluster.heal();
    until("the recovered cluster is ready", async || cluster.is_ready()).await;
}

/// Starts the cluster on old copies of these groups' disks, which nothing of its own shows.
pub async fn put_back(cluster: &Arc<Cluster>, kept: &[(GroupId, usize)]) {
    cluster.destroy();
    for &(id, kept) in kept {
        cluster.group(id, |group| {
            group.recover(&cluster.env, kept);
            group.recoveries = 0;
        });
    }
    cluster.heal();
    until("control answers", async || cluster.any_node()?.refresh().await.ok()).await;
}

/// Does what `task recover` does.
pub async fn go_on(cluster: &Cluster, task: &TaskInfo, expires: bool) {
    until("the operator is called", async || cluster.has_alarm(AlarmKind::ClusterRestored)).await;
    // A group that tells control only after the operator has chosen stops the task again.
    until("control has heard of each recovery", async || {
        let notes = cluster.committed::<NoteRecoveries>();
        cluster.group_ids().into_iter().filter(|&id| id != GroupId::CONTROL).all(|id| {
            let count = cluster.group(id, |group| group.recoveries);
            count == 0 || notes.iter().any(|(note, _)| note.counts.get(&id) == Some(&count))
        })
    })
    .await;
    let partners = vec![cluster.metadata().tasks[&task.key].partner];
    cluster.order(&AcceptRestore { partners, expires }).await;
    until("the alarm ends", async || !cluster.has_alarm(AlarmKind::ClusterRestored)).await;
}

#[test]
fn a_helper_whose_shard_has_forgotten_a_batch_s_ids_releases_those_reports_in_no_other() {
    each_draft_with(of_five, async |sim, task| {
        let (helper, before) = (&sim.helper, lengths(&sim.helper, GroupKind::Shard));
        let (mut leader, reports) = (ForeignLeader::new(sim, task), sim.reports(task, sim.leader.time(), 5));
        leader.batch = Some(BatchId([1; 32]));
        let first = share_request(task, 1, 1, &leader.aggregate(&reports).await.1);
        let share = leader.send(&first).await;

        // The shards serve before control has heard of their recovery.
        let unheard = Vec::from_iter(before.iter().map(|_| helper.hold_next::<NoteRecoveries>(Leg::Request)));
        recover(helper, &before).await;
        leader.batch = Some(BatchId([2; 32]));
        let all_but_one = share_request(task, 2, 2, &leader.aggregate(&reports[1..]).await.1);
        for node in helper.ids() {
            assert_eq!(helper.serve(node, all_but_one.clone()).await.unwrap().status(), 503);
        }
        drop(unheard);

        go_on(helper, task, true).await;
        assert_eq!(leader.send(&all_but_one).await.status(), 410);
        assert_eq!(leader.send(&first).await.body(), share.body());
        let lost = |cluster: &Cluster| cluster.metadata().tasks[&task.key].handshake.restores.lost;
        let edge = until("the Leader knows what is lost", async || lost(&sim.leader)).await.end;
        assert_eq!(edge, lost(helper).unwrap().end);

        let latest = sim.reports(task, helper.time().plus(DAY_SECS), 1);
        sim.skip(secs(DAY_SECS + 1200)).await;
        leader.batch = Some(BatchId([3; 32]));
        assert_eq!(leader.aggregate(&[reports, latest].concat()).await.0, [Err(Reason::ReportDropped); 6]);
        count(sim, task, 5).await;
        assert_eq!(sim.ask_for_batch(task, 1).await.unwrap().count, 5);
    });
}

#[test]
fn a_leader_with_a_recovered_lane_or_shard_releases_no_batch_until_its_operator_has_chosen() {
    for (kind, expires) in [(GroupKind::Lane, false), (GroupKind::Shard, true)] {
        each_draft_with(of_five, async |sim, task| {
            count(sim, task, 7).await;
            recover(&sim.leader, &lengths(&sim.leader, kind)[..1]).await;
            for _ in 0..30 {
                assert!(sim.ask_with(task, JobId(key_of(1))).await.is_none());
                sleep(secs(1)).await;
            }
            go_on(&sim.leader, task, expires).await;
            if expires {
                return assert_eq!(obstacle_of(sim, task, 1).await, Some(Obstacle::Lost { first: None }));
            }
            // The same recovery stops nothing again.
            sim.leader.ids().into_iter().for_each(|node| sim.leader.restart(node));
            count(sim, task, 3).await;
            for number in [1, 2] {
                assert_eq!(sim.ask_for_batch(task, number).await.unwrap().count, 5);
            }
        });
    }
}

#[test]
fn a_recovery_stops_no_task_whose_batches_are_intervals() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        for cluster in [&sim.leader, &sim.helper] {
            recover(cluster, &lengths(cluster, GroupKind::Shard)).await;
            until("control has heard", async || !cluster.committed::<NoteRecoveries>().is_empty()).await;
        }
        sim.store(task, time, 5).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 5);
    });
}

/// Recovers the lanes to a moment when a job was open that has since filled batch 2. It then names a later batch than before.
async fn goes_on_after_a_job_is_reopened(sim: &Sim, task: &Arc<TaskInfo>, expires: bool) {
    count(sim, task, 7).await;
    let sends = sim.wire.always(|| Act::LoseReply);
    let reports = sim.reports(task, sim.leader.time(), 8);
    assert_eq!(sim.upload(sim.leader.any_id(), &reports).await, [Upload::Stored; 8]);
    until("a job is sent", async || sends() > 0).await;
    let while_open = lengths(&sim.leader, GroupKind::Lane);
    sim.wire.heal();
    sim.drain(task).await;

    sim.history.forget_jobs(&reports);
    recover(&sim.leader, &while_open).await;
    go_on(&sim.leader, task, expires).await;
    if expires {
        sim.skip(secs(DAY_SECS + 1200)).await;
    }
    sim.drain(task).await;
    count(sim, task, 10).await;
    assert_eq!(obstacle_of(sim, task, 2).await, Some(Obstacle::Lost { first: None }));
    // The job may have begun batch 4 before its reports were dropped, which ends that batch too.
    let mut collected = 0;
    for number in 4..=6 {
        collected += sim.ask_for_batch(task, number).await.map_or(0, |batch| batch.count);
    }
    assert_eq!(collected, 10);
}

#[test]
fn a_job_that_a_recovery_has_moved_to_another_batch_holds_up_no_later_report() {
    for expires in [false, true] {
        each_draft_with(of_five, async |sim, task| goes_on_after_a_job_is_reopened(sim, task, expires).await);
    }
}

fn reopen_a_job_at_other_software(expires: bool) {
    let mut spec = TaskSpec::new(Draft::V09);
    of_five(&mut spec);
    scenario(Setup::new([spec]), async |sim| {
        sim.make_helper_foreign().await;
        goes_on_after_a_job_is_reopened(sim, &sim.task(0), expires).await;
    });
}

#[test]
fn a_moved_job_holds_up_no_report_at_other_software() {
    reopen_a_job_at_other_software(false);
}

#[test]
fn dropping_the_reports_ends_a_moved_job_at_other_software() {
    reopen_a_job_at_other_software(true);
}

#[test]
fn reports_that_a_recovered_lane_lists_and_lacks_are_dropped_once_their_job_is_settled() {
    each_draft(async |sim, task| {
        let (leader, lane, (time, batch)) = (&sim.leader, sim.leader.lanes()[0], sim.past(task));
        sim.store(task, time, 4).await;
        sim.drain(task).await;
        sim.wire.script(|_| Act::Lose);
        let lost = sim.reports(task, time, 2);
        upload_to_one_lane(sim, &lost).await;
        sim.history.record.lock().destroyed.extend(lost.iter().map(|report| report.id));
        sleep(secs(10)).await;
        let jobs = Vec::from_iter(leader.committed::<CreateJob>().into_iter().map(|(job, _)| job.id));

        let kept = leader.group(lane, |group| group.length());
        leader.group(lane, |group| group.log_start = kept as u64);
        recover(leader, &[(lane, kept)]).await;
        sim.heal();
        until("the alarm is raised", async || leader.has_alarm(AlarmKind::LogIncomplete)).await;
        sleep(secs(120)).await;
        assert!(sim.counts(leader, task).await.rejected.is_empty(), "a job in doubt is dropped unasked");

        let revision = leader.metadata().tasks[&task.key].closed.revision();
        let mut open = 0;
        for id in jobs {
            let settle = WaiveProof { id, task: task.key, revision };
            open += u32::from(leader.any_node().unwrap().propose(lane, &settle).await.unwrap().unwrap());
        }
        assert!(open > 0, "no job was in doubt");
        until("the alarm ends", async || !leader.has_alarm(AlarmKind::LogIncomplete)).await;
        assert_eq!(sim.counts(leader, task).await.rejected, [(Reason::ReportDropped, 2)].into());
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn a_recovery_on_clocks_that_are_a_month_ahead_stops_no_batch_once_they_are_corrected() {
    each_draft_with(of_five, async |sim, task| {
        sim.set_clocks(&sim.leader, 30 * 86_400);
        recover(&sim.leader, &lengths(&sim.leader, GroupKind::Control)).await;
        sleep(secs(60)).await;
        sim.set_clocks(&sim.leader, 0);
        sleep(secs(360)).await;
        tokio::time::timeout(secs(60), count(sim, task, 5)).await.expect("a batch begins");
    });
}
