//! Control comes back from older copies than the other groups, and no partner shows that.

use std::{collections::BTreeSet, sync::Arc};

use aggregator::{AlarmKind, Node};
use dap::Draft;
use state::{
    GroupId,
    aggregates::ReadLastTask,
    control::{AcceptRestore, AddTask, DeleteTasks},
    lane::ReadBacklogBytes,
};
use tokio::time::{sleep, timeout};

use crate::harness::*;

fn length_of_control(cluster: &Cluster) -> usize {
    cluster.group(GroupId::CONTROL, |control| control.length())
}

/// Puts control's disks back to when its log had this `length`. The other operator stays down, and so exposes nothing.
async fn put_back(sim: &Sim, cluster: &Arc<Cluster>, length: usize) {
    _ = (sim.leader.destroy(), sim.helper.destroy());
    crate::recovering::put_back(cluster, &[(GroupId::CONTROL, length)]).await;
}

#[test]
fn a_new_task_gets_no_key_that_a_forgotten_one_has_in_a_lane_or_a_shard() {
    for (at_leader, is_deleted) in [(true, false), (false, false), (false, true)] {
        scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
            let cluster = if at_leader { &sim.leader } else { &sim.helper };
            let length = length_of_control(cluster);
            let forgotten = sim.add_task(&TaskSpec::new(Draft::V18)).await;
            if is_deleted {
                cluster.order(&DeleteTasks(vec![forgotten.key])).await;
            }
            sleep(secs(5)).await;
            put_back(sim, cluster, length).await;

            until("a task may be added", async || cluster.any_node()?.free_next_task_key().await.ok()).await;
            let new =
                TaskInfo::new(&sim.env, forgotten.key, &TaskSpec::new(Draft::V18), &sim.leader, &sim.helper);
            let settings = if at_leader { new.leader_settings(&sim.helper) } else { new.settings.clone() };
            assert!(cluster.order(&AddTask(settings)).await.unwrap() > forgotten.key);
            until("the operator is told", async || cluster.has_alarm(AlarmKind::ClusterRestored)).await;
            let partners = vec![cluster.metadata().tasks[&sim.task(0).key].partner];
            cluster.order(&AcceptRestore { partners, expires: false }).await;
            until("the alarm ends", async || !cluster.has_alarm(AlarmKind::ClusterRestored)).await;
            sim.history.record.lock().tasks.clear();
        });
    }
}

#[test]
fn a_forgotten_task_s_runs_and_sent_jobs_can_be_dropped_and_another_s_stay() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let (leader, kept, length) = (&sim.leader, sim.task(0), length_of_control(&sim.leader));
        let forgotten = sim.add_task(&TaskSpec::new(Draft::V18)).await;
        sim.wire.script(|_| Act::Lose);
        for ahead_secs in [0, 200] {
            for task in [&kept, &forgotten] {
                sim.store(task, leader.time().plus(ahead_secs), 3).await;
            }
            sleep(secs(5)).await;
        }
        put_back(sim, leader, length).await;
        let advises = |node: &Arc<Node>| node.alarms().iter().any(|it| it.detail.contains("--drop-reports"));
        until("an alarm names the way out", async || leader.nodes().iter().any(advises)).await;

        let (node, mut waiting) = (leader.any_node().unwrap(), BTreeSet::new());
        for lane in leader.lanes() {
            node.leader().unwrap().lanes().drop_waiting(lane, forgotten.key).await.unwrap();
            waiting.extend(node.read(lane, &ReadBacklogBytes).await.unwrap().into_keys());
        }
        assert_eq!(waiting, [kept.key].into());
        assert_eq!(sim.counts(leader, &kept).await.pending, 6);
        until("the alarm ends", async || !leader.nodes().iter().any(advises)).await;
        sim.history.record.lock().tasks.clear();
    });
}

#[test]
fn a_new_lane_gets_no_forgotten_one_s_number() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let leader = &sim.leader;
        for _ in 0..3 {
            leader.add_node().await;
        }
        let length = length_of_control(leader);
        assert_eq!(leader.metadata().placement.groups.len(), 7, "the copy is from before the new lanes");
        until("the new triple's lanes serve", async || leader.lanes().len() == 6).await;
        let forgotten = leader.lanes().split_off(3);
        put_back(sim, leader, length).await;
        until("the new triple has lanes again", async || leader.lanes().len() == 6).await;
        assert!(leader.lanes().iter().all(|lane| !forgotten.contains(lane)));
        until("the operator is told", async || leader.has_alarm(AlarmKind::ClusterRestored)).await;
        sim.history.record.lock().tasks.clear();
    });
}

#[test]
fn a_forgotten_lane_is_noticed_before_any_release_although_no_new_one_is_made() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let (leader, task) = (&sim.leader, &sim.task(0));
        for _ in 0..2 {
            leader.add_node().await;
        }
        let length = length_of_control(leader);
        leader.add_node().await;
        until("the new triple's lanes serve", async || leader.lanes().len() == 6).await;
        let (time, batch) = sim.past(task);
        for node in leader.ids() {
            assert_eq!(sim.upload(node, &sim.reports(task, time, 2)).await, [Upload::Stored; 2]);
        }
        sim.drain(task).await;
        put_back(sim, leader, length).await;
        let mut job = sim.collection(task, batch);
        let outcome = timeout(secs(20), sim.wait(&mut job)).await;
        assert!(outcome.is_err() && leader.has_alarm(AlarmKind::ClusterRestored), "{outcome:?}");
        assert_eq!(leader.lanes().len(), 3);
        sim.history.record.lock().tasks.clear();
    });
}

#[test]
fn a_new_task_waits_while_a_lane_cannot_say_which_keys_it_holds() {
    scenario(Setup { nodes: [6, 3], ..Setup::new([TaskSpec::new(Draft::V18)]) }, async |sim| {
        let leader = &sim.leader;
        until("both triples have lanes", async || leader.lanes().len() == 6).await;
        let control = leader.metadata().placement.nodes(GroupId::CONTROL);
        leader.ids().into_iter().filter(|id| !control.contains(id)).for_each(|id| leader.crash(id));
        let may_add = async || leader.any_node()?.free_next_task_key().await.ok();
        assert!(timeout(secs(60), until("a task may be added", may_add)).await.is_err());
        leader.heal();
        until("a task may be added", may_add).await;
        assert!(!leader.has_alarm(AlarmKind::ClusterRestored));
    });
}

#[test]
fn the_groups_are_asked_once_for_many_tasks_and_again_after_control_has_gone_back_behind_a_running_node() {
    scenario(Setup { nodes: [6, 3], ..Setup::new([TaskSpec::new(Draft::V18)]) }, async |sim| {
        let leader = &sim.leader;
        until("both triples have lanes", async || leader.lanes().len() == 6).await;
        let control = leader.metadata().placement.nodes(GroupId::CONTROL);
        let asker = leader.nodes().into_iter().find(|node| !control.contains(&node.id)).unwrap();
        let may_add = async || asker.free_next_task_key().await.ok();
        until("a task may be added", may_add).await;
        let (length, reads) = (length_of_control(leader), leader.sent::<ReadLastTask>());
        for _ in 0..20 {
            until("a task may be added", may_add).await;
        }
        assert!(reads > 0);
        assert_eq!(leader.sent::<ReadLastTask>(), reads);

        sim.add_task(&TaskSpec::new(Draft::V18)).await;
        sleep(secs(5)).await;
        _ = sim.helper.destroy();
        control.iter().for_each(|&id| leader.crash(id));
        leader.group(GroupId::CONTROL, |control| {
            control.recover(&leader.env, length);
            control.recoveries = 0;
        });
        leader.heal();
        until("a task may be added", may_add).await;
        assert!(leader.sent::<ReadLastTask>() > reads);
        sim.history.record.lock().tasks.clear();
    });
}
