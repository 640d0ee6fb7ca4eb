//! Batches that the Leader selects, after `recover` has been used on lanes or shards.

use std::sync::Arc;

use aggregator::AlarmKind;
use dap::{BatchId, JobId, Obstacle, Reason, selected::key_of};
use state::{
    GroupId, GroupKind,
    control::{AcceptRestore, NoteRecoveries},
};
use tokio::time::sleep;

use crate::{
    harness::*,
    selected::{count, obstacle_of, of_five, share_request},
};

/// How far each group of this kind has come.
fn lengths(cluster: &Cluster, kind: GroupKind) -> Vec<(GroupId, usize)> {
    let groups = cluster.group_ids().into_iter().filter(|id| id.kind() == kind);
    groups.map(|id| (id, cluster.group(id, |group| group.length()))).collect()
}

async fn recover(cluster: &Arc<Cluster>, kept: &[(GroupId, usize)]) {
    cluster.destroy();
    kept.iter().for_each(|&(id, kept)| cluster.group(id, |group| group.recover(&cluster.env, kept)));
    cluster.heal();
    until("the recovered cluster is ready", async || cluster.is_ready()).await;
}

/// Does what `task recover` does.
async fn go_on(cluster: &Cluster, task: &TaskInfo, expires: bool) {
    until("the operator is called", async || cluster.has_alarm(AlarmKind::ClusterRestored)).await;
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
                return assert_eq!(obstacle_of(sim, task, 1).await, Some(Obstacle::Lost));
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
